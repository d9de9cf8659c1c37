package moderation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestKeyOfAMessageOutlastsTheSizeOfTheHistory(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 4)
	sendData := func(g *gateway.Gateway, done func(*protocol.Error)) { g.SendData(room, "", "", "hello", done) }
	m.checkCallWithKey(0, "first", sendData, "")
	// These 5.5 MB make the owner delete the message's entry too.
	for range 46 {
		for _, guest := range m.guests {
			guest.SendData(strings.Repeat("x", 30_000), guest.MemberID)
		}
		m.Loop.RunFor(400 * time.Millisecond)
	}
	m.checkCallWithKey(1, "first", sendData, "")
	m.killOwner()
	m.checkCallWithKey(1, "first", sendData, "")
	checkEqual(t, "the number of deliveries", 1, countTexts(m.host, "hello"))
}

func TestMessageToAnIdentityThatJoinsAgainReachesOneOfItsMembers(t *testing.T) {
	t.Parallel()
	const identity = "bob"
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 25 * time.Millisecond {
		m := startMeeting(t, 0, 0)
		first, second := m.joinAs(identity), m.NewClient(room)
		m.Loop.RunFor(time.Second)
		m.GetStoreDelay = func(_ *controltest.Process, transaction store.Transaction) time.Duration {
			if len(transaction.If) == 0 {
				return 0
			}
			return 100 * time.Millisecond
		}
		second.Claims.Identity = identity
		second.Start()
		m.Loop.RunFor(delay)
		m.checkCallWithKey(0, "", func(g *gateway.Gateway, done func(*protocol.Error)) { g.SendData(room, identity, "", "hello", done) }, "")
		checkEqual(t, "the number of deliveries with the delay "+delay.String(), 1, countTexts(first, "hello")+countTexts(second, "hello"))
	}
}

func TestMemberThatIsReplacedWhileItsMessageAwaitsTheBudgetGetsAGap(t *testing.T) {
	t.Parallel()
	m := &meeting{Cluster: controltest.New(t, controltest.Options{DataRates: datalog.Rates{BytesPerSecond: 10_000}}), t: t}
	sender, recipient := m.joinAs("ada"), m.joinAs("bob")
	for range 4 {
		sender.SendData(strings.Repeat("x", 30_000), sender.MemberID)
	}
	m.Loop.RunFor(100 * time.Millisecond)
	backend := m.Gateways[0]
	backend.Run(func() { backend.Gateway.SendData(room, "bob", "", "hello", func(*protocol.Error) {}) })
	m.Loop.RunFor(100 * time.Millisecond)
	m.joinAs("bob")
	m.Loop.RunFor(time.Second)
	checkEqual(t, "the number of deliveries", 0, countTexts(recipient, "hello"))
	checkEqual(t, "the number of gaps", 1, len(recipient.DataGaps))
}
