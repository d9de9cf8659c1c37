package sdk

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/sdp"
	"github.com/curvato/steadycall/protocol"
)

func TestApplyDelayFollowsSectionsThatRoomCanFill(t *testing.T) {
	c := newCall(t)
	var sectionCounts []int
	c.client.config.GetApplyDelay = func(sectionCount int) time.Duration {
		sectionCounts = append(sectionCounts, sectionCount)
		return applyDelay
	}
	c.sendOffer(c.owner, c.standby)
	for index := range 20 {
		member := protocol.Member{ID: protocol.MemberID(10 + index), Publishing: protocol.Publishing{Camera: true}}
		change := protocol.RosterChange{Version: uint64(3 + index), Kind: protocol.ChangeJoin, Member: member}
		c.receive(protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{change}}})
	}
	if expected := []int{15, 21, 27, 33, 39, 42}; !slices.Equal(sectionCounts, expected) {
		t.Errorf("m-lines of each negotiation: expected %v, actual %v", expected, sectionCounts)
	}
}

func TestPartialAnswerStartsChecksAndDelaysWholeAnswer(t *testing.T) {
	f, checkCount := newJoinedFixture(t), 0
	f.client.config.GetApplyDelay = func(int) time.Duration { return applyDelay }
	f.handleDatagram = func(netip.AddrPort, []byte) { checkCount++ }
	transport := sdp.Transport{Fingerprint: f.client.environment.Crypto.GetFingerprint()}
	transport.Username, transport.Password = ice.NewCredentials(f.client.environment.Random)
	candidate := ice.Candidate{Address: netip.MustParseAddrPort("192.0.2.1:1"), Protocol: ice.ProtocolUDP}
	f.receive(protocol.ServerMessage{Offer: &protocol.Offer{
		SessionID: 1, Generation: 1, Epoch: 1, AllowsPassive: true, AllowsPartial: true,
		SDP: sdp.BuildOffer(sdp.OfferConfig{
			Transport: transport, SessionID: 1, Generation: 1, Epoch: 1, Layout: profile.Layout{VideoSlots: 4},
			Nodes: []sdp.Node{{Epoch: 1, Candidates: []ice.Candidate{candidate}}},
		}),
	}})
	getAnswers := func() []protocol.Answer {
		return getSent(f, func(message *protocol.ClientMessage) *protocol.Answer { return message.Answer })
	}

	f.loop.RunFor(2*applyDelay - time.Millisecond)
	expectEqual(t, "answers before the second delay", 1, len(getAnswers()))
	expectEqual(t, "has sent ICE checks", true, checkCount > 0)
	partial, isPartial := sdp.ParsePartialAnswer(getAnswers()[0].SDP)
	expectEqual(t, "isPartial of the first answer", true, isPartial)

	f.loop.RunFor(time.Millisecond)
	expectEqual(t, "answers after the second delay", 2, len(getAnswers()))
	whole, err := sdp.ParseAnswer(getAnswers()[1].SDP)
	expectEqual(t, "ParseAnswer error", nil, err)
	expectEqual(t, "transport of the whole answer", partial, whole.Transport)
}
