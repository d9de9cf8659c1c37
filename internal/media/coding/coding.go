// Package coding writes and reads compact binary records. One function describes a record for both directions: it
// passes a pointer to each field to a Coder, which only reads the field while it encodes.
package coding

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

var errTruncated = errors.New("record is truncated")

// Coder encodes or decodes one record. After an error, a decoder leaves the remaining fields unchanged.
type Coder struct {
	data       []byte
	isDecoding bool
	// baseTime is the same instant for the encoder and the decoder, each on its own clock.
	baseTime eventloop.Time
	err      error
}

// NewEncoder returns a Coder that appends to buffer.
func NewEncoder(buffer []byte, baseTime eventloop.Time) Coder {
	return Coder{data: buffer, baseTime: baseTime}
}

// NewDecoder returns a Coder that reads data. baseTime is the encoder's, on the decoder's clock.
func NewDecoder(data []byte, baseTime eventloop.Time) Coder {
	return Coder{data: data, isDecoding: true, baseTime: baseTime}
}

// IsDecoding reports whether the Coder writes to the fields.
func (c *Coder) IsDecoding() bool { return c.isDecoding }

// GetData returns an encoder's buffer, or the bytes that a decoder has not read.
func (c *Coder) GetData() []byte { return c.data }

// GetError returns a decoder's first error.
func (c *Coder) GetError() error { return c.err }

// Reject records that the record is invalid.
func (c *Coder) Reject(err error) {
	if c.err == nil {
		c.err = err
	}
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// CodeInteger codes any value of its type.
func CodeInteger[T integer](c *Coder, value *T) {
	if !c.isDecoding {
		c.data = binary.AppendVarint(c.data, int64(*value))
		return
	}
	decoded, size := binary.Varint(c.data)
	switch {
	case c.err != nil:
	case size <= 0:
		c.Reject(errTruncated)
	case int64(T(decoded)) != decoded:
		c.Reject(fmt.Errorf("value %d overflows %T", decoded, T(0)))
	default:
		*value, c.data = T(decoded), c.data[size:]
	}
}

// CodeBounded codes a value from 0 to highest. The encoder clamps it, and the decoder rejects any other.
func CodeBounded[T integer](c *Coder, value *T, highest T) {
	if !c.isDecoding {
		clamped := min(max(*value, 0), highest)
		CodeInteger(c, &clamped)
	} else if CodeInteger(c, value); *value < 0 || *value > highest {
		c.Reject(fmt.Errorf("value %d is outside the range 0 to %d", int64(*value), int64(highest)))
		*value = 0
	}
}

// CodeFlags codes up to 63 booleans in one integer.
func (c *Coder) CodeFlags(flags ...*bool) {
	var bits int64
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	if CodeInteger(c, &bits); c.isDecoding {
		for index, flag := range flags {
			*flag = bits&(1<<index) != 0
		}
	}
}

// CodeShare codes a fraction from 0 to 1, to one part in a million.
func (c *Coder) CodeShare(share *float64) {
	const scale = 1_000_000
	parts := int64(math.Round(min(max(*share, 0), 1) * scale))
	if CodeBounded(c, &parts, scale); c.isDecoding {
		*share = float64(parts) / scale
	}
}

// CodeTime moves an instant to the decoder's clock, to the microsecond. The zero value stays 0.
func (c *Coder) CodeTime(instant *eventloop.Time) {
	// The lowest bit marks a value that is set.
	var code int64
	if *instant != 0 {
		code = instant.Sub(c.baseTime).Microseconds()<<1 | 1
	}
	if CodeInteger(c, &code); c.isDecoding && code != 0 {
		*instant = c.baseTime.Add(time.Duration(code>>1) * time.Microsecond)
	}
}

// CodeOffset codes the encoder's time less that of a third clock, which becomes the decoder's time less the same.
func (c *Coder) CodeOffset(offset *time.Duration) {
	reading := c.baseTime.Add(-*offset)
	if CodeInteger(c, &reading); c.isDecoding {
		*offset = c.baseTime.Sub(reading)
	}
}

// CodeBytes codes a byte string. A decoded one aliases the decoder's data.
func (c *Coder) CodeBytes(value *[]byte) {
	size := len(*value)
	switch CodeInteger(c, &size); {
	case !c.isDecoding:
		c.data = append(c.data, *value...)
	case c.err != nil:
	case size < 0 || size > len(c.data):
		c.Reject(errTruncated)
	default:
		*value, c.data = c.data[:size:size], c.data[size:]
	}
}

// CodeList codes from minCount to maxCount elements, each with codeElement.
func CodeList[T any](c *Coder, list *[]T, minCount, maxCount int, codeElement func(*Coder, *T)) {
	count := len(*list)
	if CodeBounded(c, &count, maxCount); c.isDecoding {
		if count < minCount {
			c.Reject(fmt.Errorf("list has %d elements, minCount is %d", count, minCount))
		}
		if *list = nil; count > 0 {
			*list = make([]T, count)
		}
	}
	for index := range *list {
		codeElement(c, &(*list)[index])
	}
}
