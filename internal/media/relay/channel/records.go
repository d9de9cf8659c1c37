package channel

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/curvato/steadycall/internal/media/coding"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A payload is its send time on the sender's clock, and then records: a recordKind, a 16-bit size and a body.
const (
	sendTimeSize     = 8
	recordHeaderSize = 3
)

type recordKind uint8

// A kind of 0 ends a payload, since one that parity has restored may be padded with zeros.
const (
	kindGreeting recordKind = iota + 1
	kindFeedback
	kindParity
	kindMessage
)

func appendRecord(payload []byte, kind recordKind, body []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(payload, byte(kind)), uint16(len(body))), body...)
}

// iterateRecords ends at the first incomplete record.
func iterateRecords(payload []byte) iter.Seq2[recordKind, []byte] {
	return func(yield func(recordKind, []byte) bool) {
		for rest := payload[min(sendTimeSize, len(payload)):]; len(rest) >= recordHeaderSize && rest[0] != 0; {
			end := recordHeaderSize + int(binary.BigEndian.Uint16(rest[1:]))
			if end > len(rest) || !yield(recordKind(rest[0]), rest[recordHeaderSize:end:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// maxNACKCount keeps a feedback record within a datagram.
const maxNACKCount = 256

// feedback reports on the other direction.
type feedback struct {
	// echoTime is the send time of the newest datagram that has arrived, which was holdDuration before this one's.
	echoTime     eventloop.Time
	holdDuration time.Duration
	lossRate     float64
	// missing holds the low bits of the sequence numbers to send again.
	missing []uint16
	counts  deliveryCounts
}

func (f *feedback) code(c *coding.Coder) {
	coding.CodeInteger(c, &f.echoTime)
	coding.CodeBounded(c, &f.holdDuration, time.Duration(eventloop.Never))
	c.CodeShare(&f.lossRate)
	coding.CodeList(c, &f.missing, 0, maxNACKCount, coding.CodeInteger)
	for _, count := range [...]*int64{&f.counts.highestSequence, &f.counts.lostCount, &f.counts.gapCount, &f.counts.byteCount} {
		coding.CodeBounded(c, count, 1<<60)
	}
}

// parity is a sum of the payloads whose sequence numbers are firstSequence plus the index of each bit of mask.
type parity struct {
	firstSequence int64
	mask          uint64
	row           uint8
	sum           []byte
}

func (p *parity) code(c *coding.Coder) {
	coding.CodeBounded(c, &p.firstSequence, 1<<(8*sequenceSize))
	coding.CodeInteger(c, &p.mask)
	coding.CodeInteger(c, &p.row)
	c.CodeBytes(&p.sum)
}
