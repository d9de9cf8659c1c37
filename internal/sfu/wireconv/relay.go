package wireconv

import (
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/fxamacker/cbor/v2"
)

// RelayWrite holds the messages that one write carries to the node at Address.
type RelayWrite struct {
	Address   string
	Envelopes []*wire.Envelope
}

// EncodeRelays encodes each of relays once, and groups the messages by recipient, in order.
func EncodeRelays(relays []mediaplane.OutgoingRelay) (writes []RelayWrite) {
	for _, relay := range relays {
		envelope := encodeRelay(relay.SectionRelay)
		for _, address := range relay.Addresses {
			index := slices.IndexFunc(writes, func(write RelayWrite) bool { return write.Address == address })
			if index < 0 {
				index, writes = len(writes), append(writes, RelayWrite{Address: address})
			}
			writes[index].Envelopes = append(writes[index].Envelopes, envelope)
		}
	}
	return writes
}

func encodeRelay(relay mediaplane.SectionRelay) *wire.Envelope {
	batch, _ := cbor.Marshal(relay.Batch) // A batch has only types that CBOR can represent.
	return &wire.Envelope{SectionRelay: &wire.SectionRelay{
		Room: relay.Room, Incarnation: relay.Incarnation, Batch: batch,
	}}
}

// DecodeRelay decodes one message of EncodeRelays.
func DecodeRelay(message *wire.SectionRelay) (mediaplane.SectionRelay, error) {
	relay := mediaplane.SectionRelay{
		Room: message.Room, Incarnation: message.Incarnation, Batch: &forwarder.RelayBatch{},
	}
	err := cbor.Unmarshal(message.Batch, relay.Batch)
	if err != nil {
		return relay, fmt.Errorf("decode a relay batch of %d bytes for room %q: %w",
			len(message.Batch), message.Room, err)
	}
	return relay, nil
}
