package mesh

import (
	"encoding/json"
	"fmt"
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

func TestSnapshotsAreCompressedInPartsAndArriveUnchanged(t *testing.T) {
	var members []protocol.Member
	for index := range 300 {
		members = append(members, protocol.Member{ID: protocol.MemberID(index + 1), Identity: fmt.Sprint("member", index), Name: fmt.Sprint("Member ", index)})
	}
	rosterText, err := json.Marshal(members)
	if err != nil {
		t.Fatal(err)
	}
	description := []byte(sdp.BuildOffer(sdp.OfferConfig{Epoch: 1, VideoSlots: protocol.DefaultVideoSlots}))
	tlsConfig := newClusterTLS(t)
	first, second := startNode(t, tlsConfig, "127.0.0.1:0"), startNode(t, tlsConfig, "127.0.0.1:0")
	for name, snapshot := range map[string]*wire.Snapshot{
		"description": {ID: 2, Members: description},
		"roster":      {ID: 3, Members: rosterText},
		"edits":       {ID: 4, BaseID: 3, Edits: []wire.SnapshotEdit{{Start: 1, End: 5, Text: rosterText}}},
	} {
		var assembler wire.SnapshotAssembler
		parts, rest := snapshot.SplitText()
		sentBytes := 0
		for _, part := range parts {
			envelope := &wire.Envelope{SnapshotPart: &part}
			encoded := newFrame(envelope)
			sentBytes += len(encoded.Compressed) + len(encoded.Envelope.SnapshotPart.Text)
			first.send(second.address, envelope)
			assembler.AddPart(second.receive(first.address).SnapshotPart)
		}
		t.Logf("%s: %d parts, %d of %d bytes", name, len(parts), sentBytes, rest.PartBytes)
		if len(parts) < 2 || sentBytes > rest.PartBytes/4 {
			t.Errorf("%s: expected several parts of at most %d bytes, actual %d of %d bytes", name, rest.PartBytes/4, len(parts), sentBytes)
		}
		first.send(second.address, &wire.Envelope{Attached: &wire.Attached{AttachmentID: 7, Snapshot: rest}})
		actual := second.receive(first.address).Attached
		actual.Snapshot = assembler.JoinText(actual.Snapshot)
		if expected := (&wire.Attached{AttachmentID: 7, Snapshot: snapshot}); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: expected %+v, actual %+v", name, expected, actual)
		}
	}
}
