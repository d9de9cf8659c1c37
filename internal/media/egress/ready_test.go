package egress

import (
	"testing"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

type prefetchOnlyOutput struct{ Output }

func (prefetchOnlyOutput) Prefetch(int, bool) {}

func TestReadyListSendsAFullGroupAtOnceAndTheRestWithoutDelay(t *testing.T) {
	engine := &Engine{loop: eventloop.New(1)}
	ready := &engine.ready
	ready.timer = engine.loop.NewTimer(ready.sendPackets)
	receivers := make([]Receiver, prefetchGroupSize+1)
	for index := range receivers {
		r := &receivers[index]
		r.engine, r.output, r.Shedding, r.downlink.receiver = engine, prefetchOnlyOutput{}, &SheddingStep{}, r
		ready.add(r)
		ready.add(r)
		ready.sendFullGroup()
	}
	for index := range receivers {
		if actual, expected := receivers[index].downlink.isReady, index == prefetchGroupSize; actual != expected {
			t.Errorf("receiver %d: isReady is %t, expected %t", index, actual, expected)
		}
	}
	engine.loop.RunFor(0)
	if receivers[prefetchGroupSize].downlink.isReady || len(ready.receivers) != 0 {
		t.Errorf("the last receiver was not served by the due timers; %d remain listed", len(ready.receivers))
	}
}
