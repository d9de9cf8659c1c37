package egress

import (
	"testing"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/protocol"
)

func TestLayerThatIsLeftForLateFramesIsNotBlamedOnOverload(t *testing.T) {
	receiver := &Receiver{}
	receiver.Worker = &connection.Worker{}
	lowered := &tile{receiver: receiver, track: &track{}, height: 720, layer: 1, target: allocator.Target{Layer: 1}}
	lowered.track.Layers[1].IsAvailable, lowered.lateness.ExcludedCount = true, 1
	if actual := lowered.findLimit(0); actual != protocol.PauseSender {
		t.Errorf("expected limit %q, actual %q", protocol.PauseSender, actual)
	}
}
