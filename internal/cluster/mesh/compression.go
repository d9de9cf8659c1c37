package mesh

import (
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// minCompressedBytes selects session descriptions and large rosters, whose bursts
// would delay heartbeats. A lower threshold spends CPU on messages that fit a few packets.
const minCompressedBytes = 4 << 10

// newFrame compresses a large signalling message, and leaves envelope unchanged.
// Each is compressed alone, so that no client's text shares a context with another's secrets.
func newFrame(envelope *wire.Envelope) frame {
	switch {
	case envelope.Delivery != nil && len(envelope.Delivery.Payload) >= minCompressedBytes:
		delivery := *envelope.Delivery
		delivery.Payload = nil
		return frame{Envelope: &wire.Envelope{Delivery: &delivery}, Compressed: s2.Encode(nil, envelope.Delivery.Payload)}
	case envelope.SnapshotPart != nil && len(envelope.SnapshotPart.Text) >= minCompressedBytes:
		part := *envelope.SnapshotPart
		part.Text = nil
		return frame{Envelope: &wire.Envelope{SnapshotPart: &part}, Compressed: s2.Encode(nil, envelope.SnapshotPart.Text)}
	case hasAnswer(envelope) && len(envelope.Request.Message.Answer.SDP) >= minCompressedBytes:
		request, answer := *envelope.Request, *envelope.Request.Message.Answer
		compressed := s2.Encode(nil, []byte(answer.SDP))
		request.Message.Answer, answer.SDP = &answer, ""
		return frame{Envelope: &wire.Envelope{Request: &request}, Compressed: compressed}
	}
	return frame{Envelope: envelope}
}

func hasAnswer(envelope *wire.Envelope) bool {
	return envelope.Request != nil && envelope.Request.Message.Answer != nil
}

// decompress restores the field that newFrame removed.
func (f *frame) decompress() error {
	if f.Compressed == nil {
		return nil
	}
	text, err := s2.Decode(nil, f.Compressed)
	switch {
	case err != nil:
		return fmt.Errorf("decompress a frame of %d bytes: %w", len(f.Compressed), err)
	case f.Envelope.Delivery != nil:
		f.Envelope.Delivery.Payload = text
	case f.Envelope.SnapshotPart != nil:
		f.Envelope.SnapshotPart.Text = text
	case hasAnswer(f.Envelope):
		f.Envelope.Request.Message.Answer.SDP = string(text)
	default:
		return errors.New("a compressed frame has no delivery, snapshot or answer")
	}
	return nil
}
