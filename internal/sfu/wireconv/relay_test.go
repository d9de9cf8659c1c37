package wireconv

import (
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
	"github.com/fxamacker/cbor/v2"
)

func newTestRelay() mediaplane.SectionRelay {
	state := &ingest.SenderState{
		Publishing: protocol.Publishing{Camera: true}, ClockOffset: -time.Second, HasClockOffset: true,
		Streams: []ingest.StreamState{{Stream: ingest.Stream{SSRC: 7}, AnchorTime: 9, HasReport: true}},
	}
	return mediaplane.SectionRelay{Room: "all-hands", Incarnation: 3, Batch: &forwarder.RelayBatch{
		Source: forwarder.PartitionID{Section: 1, Epoch: 2, WorkerIndex: 3}, SendTime: 4, Dominant: 5,
		Entries: []forwarder.RelayEntry{
			{MemberID: 5, State: state}, {MemberID: 5, Packet: []byte{1, 2}}, {MemberID: 6},
		},
		Demands:     []ingest.Demand{{ID: protocol.Track{MemberID: 8, Source: protocol.SourceCamera}, TileCount: 2}},
		VideoInputs: []forwarder.MemberInput{{MemberID: 5, Time: 1}}, HasDemands: true, IsTick: true, IsLeader: true,
	}}
}

// Nodes of two versions relay to each other during an upgrade, so no field may be renamed or renumbered.
func TestRelayFormatIsStable(t *testing.T) {
	recorded, err := os.ReadFile("testdata/relay.cbor")
	if err != nil {
		t.Fatal(err)
	}
	strict, _ := cbor.DecOptions{ExtraReturnErrors: cbor.ExtraDecErrorUnknownField}.DecMode()
	actual := &forwarder.RelayBatch{}
	err = strict.Unmarshal(recorded, actual)
	if expected := newTestRelay().Batch; err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("recorded batch: expected %+v, actual %+v, error %v", expected, actual, err)
	}
}

func TestRelaySurvivesEncoding(t *testing.T) {
	expected := newTestRelay()
	message := encodeRelay(expected).SectionRelay
	actual, err := DecodeRelay(message)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, actual %+v, error %v", expected, actual, err)
	}
	message.Batch = message.Batch[:len(message.Batch)-1]
	if _, err := DecodeRelay(message); err == nil {
		t.Error("a truncated batch was accepted")
	}
}

func TestEncodeRelaysGroupsByRecipientInOrder(t *testing.T) {
	first, second := newTestRelay(), newTestRelay()
	second.Room = "town-hall"
	var actual [][]string
	for _, write := range EncodeRelays([]mediaplane.OutgoingRelay{
		{SectionRelay: first, Addresses: []string{"a", "b"}}, {SectionRelay: second, Addresses: []string{"c", "a"}},
	}) {
		row := []string{write.Address}
		for _, envelope := range write.Envelopes {
			row = append(row, envelope.SectionRelay.Room)
		}
		actual = append(actual, row)
	}
	expected := [][]string{{"a", "all-hands", "town-hall"}, {"b", "all-hands"}, {"c", "town-hall"}}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("address and rooms of each write: expected %v, actual %v", expected, actual)
	}
}
