package section_test

import (
	"testing"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// inheritedEntry is a member whose media is expected without a session.
type inheritedEntry struct{ testEntry }

func (*inheritedEntry) HasJoinedThisOwner() bool { return false }

func (n *testNode) addSender(id protocol.MemberID) {
	entry := &inheritedEntry{}
	record := &entry.state.Record
	record.ID, record.Publishing.Microphone, record.Rights.CanPublish, entry.state.Session.HasBeacon = id, true, true, true
	n.AddMember(id, entry)
}

func TestProofOfALargeSectionTakesStepsAndListsTheSendersOfItsStart(t *testing.T) {
	const senderCount = 2*eventloop.ScanStepSize + 1
	n := newNode()
	for id := range protocol.MemberID(senderCount) {
		n.addSender(id + 1)
	}
	expectProofs := func(phase string, expectedCount int) {
		t.Helper()
		if len(n.proofs) != expectedCount {
			t.Fatalf("%s: %d proofs, expected %d", phase, len(n.proofs), expectedCount)
		}
		if expectedCount > 0 && len(n.proofs[expectedCount-1].Senders) != senderCount {
			t.Fatalf("%s: %d senders, expected %d", phase, len(n.proofs[expectedCount-1].Senders), senderCount)
		}
	}
	n.UpdateBeaconProof()
	expectProofs("in the first step", 0)
	n.GetMember(senderCount).Remove()
	n.addSender(senderCount + 1)
	n.loop.RunFor(2 * eventloop.StepDelay)
	expectProofs("after the last step", 1)
	if lastID := n.proofs[0].Senders[senderCount-1].MemberID; lastID != senderCount {
		t.Errorf("the last sender is %d, expected %d, which left during the scan", lastID, senderCount)
	}

	n.UpdateBeaconProof()
	n.UpdateBeaconProof()
	expectProofs("at the next tick of a busy loop", 2)
	n.Close()
	n.loop.RunFor(2 * eventloop.StepDelay)
	expectProofs("after Close", 2)
}
