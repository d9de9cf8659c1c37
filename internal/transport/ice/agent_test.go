package ice

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	testEpoch     = 3
	testRoundTrip = 40 * time.Millisecond
)

var (
	firstAddress  = Endpoint{Address: netip.MustParseAddrPort("192.0.2.1:1000")}
	secondAddress = Endpoint{Address: netip.MustParseAddrPort("[2001:db8::1]:2000")}
	tcpAddress    = Endpoint{Address: firstAddress.Address, ConnectionID: 1}

	firstGeneration  = Generation{1, "local1", "localPassword1", "remote1", "remotePassword1", false}
	secondGeneration = Generation{2, "local2", "localPassword2", "remote2", "remotePassword2", false}
)

// fixture is an Agent and the client that answers its checks.
type fixture struct {
	t                       *testing.T
	loop                    *eventloop.Loop
	agent                   *Agent
	agentCodec, clientCodec Codec
	isUnreachable           map[Endpoint]bool
	networkIDs              map[Endpoint]uint16
	path                    Path
	nominations             []Endpoint
	removals                []Endpoint
	checkCount              int
	extraDelay              time.Duration
}

func newFixture(t *testing.T, generations ...Generation) *fixture {
	f := &fixture{t: t, loop: eventloop.New(eventloop.Time(time.Hour)), isUnreachable: map[Endpoint]bool{}}
	f.agent = NewAgent(AgentConfig{f.loop, rand.New(rand.NewPCG(1, 2)), &f.agentCodec, testEpoch, f})
	f.agent.SetGenerations(generations)
	return f
}

func newConnectedOwner(t *testing.T) *fixture {
	f := newFixture(t, firstGeneration)
	f.agent.StartNominating()
	f.sendRequest(firstAddress, firstGeneration)
	f.expectPathAfter(testRoundTrip, Path{1, StateNominated, firstAddress, true})
	return f
}

func (f *fixture) HandlePathChange(path Path)              { f.path = path }
func (f *fixture) HandleEndpointRemoval(endpoint Endpoint) { f.removals = append(f.removals, endpoint) }

func (f *fixture) SendSTUN(destination Endpoint, packet []byte) {
	message, err := f.clientCodec.Decode(packet)
	if err != nil {
		f.t.Fatal(err)
	}
	if message.Kind != MessageRequest {
		return
	}
	password := map[string]string{"remote1": "remotePassword1", "remote2": "remotePassword2"}[string(message.LocalUsername)]
	if !f.clientCodec.Verify(password) || message.UseCandidate != (message.Nomination == testEpoch) {
		f.t.Fatalf("invalid check %+v", message)
	}
	f.checkCount++
	if message.UseCandidate {
		f.nominations = append(f.nominations, destination)
	}
	if !f.isUnreachable[destination] {
		response := slices.Clone(f.clientCodec.EncodeResponse(message.TransactionID, destination.Address, password))
		f.loop.RunAfter(testRoundTrip+f.extraDelay, func() {
			decoded, _ := f.agentCodec.Decode(response)
			f.agent.HandleResponse(destination, decoded)
		})
	}
}

func (f *fixture) sendRequest(source Endpoint, generation Generation) bool {
	request, err := f.agentCodec.Decode(f.clientCodec.EncodeRequest(Request{
		LocalUsername: generation.RemoteUsername, RemoteUsername: generation.LocalUsername, RemotePassword: generation.LocalPassword,
	}))
	request.NetworkID = f.networkIDs[source]
	return err == nil && f.agent.HandleRequest(source, request)
}

func (f *fixture) expectPathAfter(duration time.Duration, expected Path) {
	f.t.Helper()
	if f.loop.RunFor(duration); f.path != expected {
		f.t.Fatalf("path: expected %+v, actual %+v", expected, f.path)
	}
}

func TestOwnerNominatesOnlyUntilAcknowledged(t *testing.T) {
	f := newConnectedOwner(t)
	f.expectPathAfter(time.Minute, Path{1, StateNominated, firstAddress, true})
	if len(f.nominations) > 3 || f.checkCount < 25 || f.checkCount > 33 {
		t.Errorf("expected nominations for one round trip and a check every 2 s, actual %d and %d checks", len(f.nominations), f.checkCount)
	}
}

func TestAddressThatAnswersNoCheckIsNeverSelected(t *testing.T) {
	f := newFixture(t, firstGeneration)
	f.agent.StartNominating()
	f.isUnreachable[firstAddress] = true
	f.sendRequest(firstAddress, firstGeneration)
	f.agent.HandleMedia(firstAddress)
	f.expectPathAfter(time.Second, Path{})
	f.expectPathAfter(consentTimeout, Path{})
	if !slices.Equal(f.removals, []Endpoint{firstAddress}) || f.loop.GetDeadline() != eventloop.Never {
		t.Errorf("expected the pair to expire and checks to stop, actual removals %v", f.removals)
	}
}

func TestRequestNeedsMatchingCredentials(t *testing.T) {
	f := newFixture(t, firstGeneration)
	wrongPassword, wrongRemote := firstGeneration, firstGeneration
	wrongPassword.LocalPassword, wrongRemote.RemoteUsername = "other", "other"
	for _, generation := range []Generation{wrongPassword, wrongRemote, secondGeneration} {
		if f.sendRequest(firstAddress, generation) || f.checkCount > 0 {
			t.Errorf("accepted %+v", generation)
		}
	}
}

func TestRequestBeforeAnswerIsCheckedOnceAnswerArrives(t *testing.T) {
	f := newFixture(t, Generation{Generation: 1, LocalUsername: "local1", LocalPassword: "localPassword1"})
	f.agent.StartNominating()
	f.sendRequest(firstAddress, firstGeneration)
	f.expectPathAfter(time.Second, Path{})
	f.agent.SetGenerations([]Generation{firstGeneration})
	f.expectPathAfter(testRoundTrip, Path{1, StateNominated, firstAddress, true})
}

func TestStandbyNominatesOnlyAfterPromotion(t *testing.T) {
	held := secondGeneration
	held.IsNominationHeld = true
	f := newFixture(t, firstGeneration, held)
	f.sendRequest(firstAddress, held)
	f.expectPathAfter(time.Minute+time.Second, Path{Generation: 2, State: StateChecked})
	f.isUnreachable[firstAddress] = true
	f.agent.StartNominating()
	f.expectPathAfter(199*time.Millisecond, Path{Generation: 2, State: StateChecked})
	if len(f.nominations) != 10 {
		t.Errorf("expected a nomination every 20 ms since the promotion, actual %d", len(f.nominations))
	}
	f.agent.HandleMedia(firstAddress)
	f.expectPathAfter(0, Path{2, StateNominated, firstAddress, true})
}

func TestRestartKeepsOldPairWhileNominationIsHeld(t *testing.T) {
	f := newConnectedOwner(t)
	held := secondGeneration
	held.IsNominationHeld = true
	f.agent.SetGenerations([]Generation{firstGeneration, held})
	f.sendRequest(secondAddress, held)
	f.expectPathAfter(time.Second, Path{2, StateChecked, firstAddress, true})
	f.agent.SetGenerations([]Generation{secondGeneration})
	f.expectPathAfter(testRoundTrip, Path{2, StateNominated, secondAddress, true})
	f.loop.RunFor(time.Second)
	f.agent.HandleMedia(firstAddress)
	f.expectPathAfter(time.Minute, Path{2, StateNominated, secondAddress, true})
	if !slices.Equal(f.removals, []Endpoint{firstAddress}) {
		t.Errorf("expected the old pair to expire, actual removals %v", f.removals)
	}
}

func TestRestartStaysOnSelectedNetwork(t *testing.T) {
	f := newConnectedOwner(t)
	f.networkIDs = map[Endpoint]uint16{secondAddress: 2}
	f.agent.SetGenerations([]Generation{firstGeneration, secondGeneration})
	f.sendRequest(secondAddress, secondGeneration)
	f.expectPathAfter(time.Second, Path{2, StateChecked, firstAddress, true})
	f.sendRequest(firstAddress, secondGeneration)
	f.expectPathAfter(testRoundTrip, Path{2, StateNominated, firstAddress, true})
}

func TestRestartLeavesFailingNetwork(t *testing.T) {
	f := newConnectedOwner(t)
	f.networkIDs, f.isUnreachable[firstAddress] = map[Endpoint]uint16{secondAddress: 2}, true
	f.loop.RunFor(moveTimeout)
	f.agent.SetGenerations([]Generation{firstGeneration, secondGeneration})
	f.sendRequest(secondAddress, secondGeneration)
	f.expectPathAfter(failureTimeout+retryInterval, Path{2, StateNominated, secondAddress, true})
}

func TestStandbyNominatesNetworkThatClientStillChecks(t *testing.T) {
	f := newFixture(t, firstGeneration)
	f.networkIDs = map[Endpoint]uint16{firstAddress: 1, secondAddress: 2}
	for _, source := range []Endpoint{firstAddress, secondAddress, secondAddress} {
		f.sendRequest(source, firstGeneration)
		f.loop.RunFor(time.Second)
	}
	f.agent.StartNominating()
	f.expectPathAfter(testRoundTrip, Path{1, StateNominated, secondAddress, true})
}

func TestDecodeReadsNetworkID(t *testing.T) {
	request := stun.MustBuild(stun.BindingRequest, stun.NewUsername("local:remote"),
		stun.RawAttribute{Type: attributeNetworkInfo, Value: []byte{0, 7, 0, 10}})
	if message, err := new(Codec).Decode(request.Raw); err != nil || message.NetworkID != 7 {
		t.Errorf("NetworkID: expected 7, actual %d, error %v", message.NetworkID, err)
	}
}

func TestOwnerFollowsAddressChange(t *testing.T) {
	for _, sendsMedia := range []bool{false, true} {
		f := newConnectedOwner(t)
		f.isUnreachable[firstAddress] = true
		f.loop.RunFor(moveTimeout)
		f.sendRequest(secondAddress, firstGeneration)
		f.expectPathAfter(testRoundTrip, Path{1, StateNominated, firstAddress, true})
		delay := failureTimeout + retryInterval
		if sendsMedia {
			f.agent.HandleMedia(secondAddress)
			delay = 0
		}
		f.expectPathAfter(delay, Path{1, StateNominated, secondAddress, true})
	}
}

func TestSecondWorkingAddressIsNotNominated(t *testing.T) {
	f := newConnectedOwner(t)
	for range 10 {
		f.sendRequest(secondAddress, firstGeneration)
		f.expectPathAfter(time.Second, Path{1, StateNominated, firstAddress, true})
	}
	if slices.Contains(f.nominations, secondAddress) {
		t.Errorf("nominations: %v", f.nominations)
	}
}

func TestOwnerUsesTCPOnlyWhileUDPFails(t *testing.T) {
	f := newConnectedOwner(t)
	f.sendRequest(tcpAddress, firstGeneration)
	f.expectPathAfter(time.Second, Path{1, StateNominated, firstAddress, true})
	f.isUnreachable[firstAddress] = true
	f.expectPathAfter(4*time.Second, Path{1, StateNominated, tcpAddress, true})
	f.isUnreachable[firstAddress] = false
	f.expectPathAfter(2*time.Second, Path{1, StateNominated, firstAddress, true})
}

func TestSilenceLosesPathAndThenConsent(t *testing.T) {
	f := newConnectedOwner(t)
	f.isUnreachable[firstAddress] = true
	f.expectPathAfter(silenceTimeout, Path{1, StateLost, firstAddress, true})
	f.agent.HandleMedia(firstAddress)
	f.expectPathAfter(0, Path{1, StateNominated, firstAddress, true})
	for range 30 {
		f.loop.RunFor(time.Second)
		f.agent.HandleMedia(firstAddress)
	}
	f.expectPathAfter(0, Path{Generation: 1, State: StateLost})
}

func TestPairCountIsBounded(t *testing.T) {
	f := newConnectedOwner(t)
	for port := range uint16(100) {
		f.sendRequest(Endpoint{Address: netip.AddrPortFrom(secondAddress.Address.Addr(), port)}, firstGeneration)
	}
	f.expectPathAfter(time.Second, Path{1, StateNominated, firstAddress, true})
	if len(f.removals) != 101-maxPairs {
		t.Errorf("expected %d evictions, actual %d", 101-maxPairs, len(f.removals))
	}
}

func FuzzDecode(f *testing.F) {
	var codec Codec
	f.Add(slices.Clone(codec.EncodeRequest(Request{LocalUsername: "a", RemoteUsername: "b", RemotePassword: "c", Nomination: 1})))
	f.Add(slices.Clone(codec.EncodeResponse(TransactionID{}, secondAddress.Address, "c")))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if message, err := codec.Decode(packet); err == nil && codec.Verify("unused password") {
			t.Errorf("authenticated %+v", message)
		}
	})
}

func TestRequestAfterOutageTriggersTheNomination(t *testing.T) {
	f := newFixture(t, firstGeneration)
	f.sendRequest(firstAddress, firstGeneration)
	f.loop.RunFor(time.Second)
	f.isUnreachable[firstAddress] = true
	f.agent.StartNominating()
	f.loop.RunFor(silenceTimeout + slowRetryInterval/4)
	f.isUnreachable[firstAddress] = false
	f.sendRequest(firstAddress, firstGeneration)
	f.expectPathAfter(testRoundTrip, Path{1, StateNominated, firstAddress, true})
}
