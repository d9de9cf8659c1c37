package liveness

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestResponderAnswersWhileWorkersAndLoopMakeProgress(t *testing.T) {
	responder := NewResponder(2)
	var replies []*wire.HeartbeatReply
	now := eventloop.Time(time.Hour)
	sendHeartbeatAfter := func(delay time.Duration) {
		now = now.Add(delay)
		responder.AnswerHeartbeat(now, "peer", &wire.Heartbeat{SendTime: now, LinkID: 7}, func(reply *wire.Envelope) {
			replies = append(replies, reply.HeartbeatReply)
		})
	}
	checkReplyCount := func(situation string, expected int) {
		t.Helper()
		if len(replies) != expected {
			t.Fatalf("%s: %d replies, expected %d", situation, len(replies), expected)
		}
	}
	state := NodeState{Reply: wire.HeartbeatReply{Load: wire.Load{IsMediaSilent: true}}, BrokenLinkIDs: []uint64{7}}
	responder.Publish(now, state)
	responder.RecordProbes(now, []int{0, 1})
	responder.RecordProbeReply(now, 0)
	sendHeartbeatAfter(TickInterval)
	checkReplyCount("a worker is busy", 1)
	sendHeartbeatAfter(workerTimeout)
	sendHeartbeatAfter(TickInterval)
	checkReplyCount("a worker hangs", 1)
	responder.RecordProbeReply(now, 1)
	checkReplyCount("the worker continues", 2)
	if !replies[0].Load.IsMediaSilent || replies[1].Load.IsMediaSilent {
		t.Errorf("expected only the reply from a recent state to report the silence: %+v, %+v", replies[0], replies[1])
	}
	if replies[1].SendTime != now || replies[1].BrokenLinkID != 7 {
		t.Errorf("expected a reply to the latest heartbeat with BrokenLinkID 7, actual %+v", replies[1])
	}

	for range 5 {
		responder.RecordLoopProgress()
		sendHeartbeatAfter(loopTimeout)
	}
	checkReplyCount("the loop works on a backlog", 7)
	sendHeartbeatAfter(loopTimeout + TickInterval)
	checkReplyCount("the loop hangs", 7)
	responder.Publish(now, state)
	checkReplyCount("the loop continues", 8)
	responder.RecordProbes(now, []int{0, 1})
	responder.RecordProbeReply(now, 0)
	for range 4 {
		responder.RecordWorkerProgress(1)
		sendHeartbeatAfter(workerTimeout)
	}
	checkReplyCount("a worker works on a backlog", 12)
}

func TestOnlyProbedWorkersOweReplies(t *testing.T) {
	responder, now := NewResponder(3), eventloop.Time(time.Hour)
	responder.Publish(now, NodeState{})
	responder.RecordProbes(now, []int{0, 2})
	actual := [...]bool{responder.RecordProbeReply(now, 2), responder.RecordProbeReply(now, 0)}
	if expected := [...]bool{false, true}; actual != expected {
		t.Errorf("isLast of the two replies: expected %v, actual %v", expected, actual)
	}
	if responder.IsHung(now.Add(2 * workerTimeout)) {
		t.Error("IsHung without a reply from worker 1, which was not probed: expected false, actual true")
	}
}
