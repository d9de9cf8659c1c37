package mesh

import (
	"reflect"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/transport/sdp"
	"github.com/curvato/steadycall/protocol"
)

func TestSessionDescriptionsAreCompressedAndArriveUnchanged(t *testing.T) {
	description := sdp.BuildOffer(sdp.OfferConfig{Epoch: 1, VideoSlots: protocol.DefaultVideoSlots})
	tlsConfig := newClusterTLS(t)
	first, second := startNode(t, tlsConfig, "127.0.0.1:0"), startNode(t, tlsConfig, "127.0.0.1:0")
	for _, expected := range []*wire.Envelope{
		{Delivery: &wire.Delivery{AttachmentIDs: []uint64{7}, Payload: []byte(description), IsFinal: true}},
		{SnapshotPart: &wire.SnapshotPart{SnapshotID: 2, Offset: 7, Text: []byte(description)}},
		{Request: &wire.Request{AttachmentID: 7, Message: protocol.ClientMessage{Answer: &protocol.Answer{SessionID: 3, SDP: description}}}},
	} {
		size := len(newFrame(expected).Compressed)
		t.Logf("%d bytes compress to %d", len(description), size)
		if size == 0 || size > len(description)/4 {
			t.Errorf("compressed size: expected 1 to %d bytes, actual %d", len(description)/4, size)
		}
		first.send(second.address, expected)
		if actual := second.receive(first.address); !reflect.DeepEqual(actual, expected) {
			t.Errorf("expected %+v, actual %+v", expected, actual)
		}
	}
}
