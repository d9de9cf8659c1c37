package mesh

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"reflect"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// A frame is a list of fields, and then a zero byte. A field is the length of its name in one byte, the name, and a gob
// value. The names are those of wire.Envelope, and compressedName.
//
// gob describes, and the receiver compiles, every type that a value could contain. For a whole Envelope that would be
// 20 KB on each connection, which exceeds TCP's initial window, and 300 KB of memory (journal/message-cost.md).

const compressedName = "compressed"

// greeting is the gob value that precedes the dialler's frames.
type greeting struct {
	Address string
	// IsProbe marks the only value in each direction of IsAddressServed's connection.
	IsProbe bool
}

// frame is one message.
type frame struct {
	Envelope *wire.Envelope
	// Compressed, if set, replaces the text that newFrame has removed from the envelope.
	Compressed []byte
}

var fieldNames, fieldIndexes = indexEnvelopeFields()

func indexEnvelopeFields() (names []string, indexes map[string]int) {
	indexes = map[string]int{}
	for field := range reflect.TypeFor[wire.Envelope]().Fields() {
		names, indexes[field.Name] = append(names, field.Name), field.Index[0]
	}
	return names, indexes
}

// frameEncoder buffers its output until writer.Flush.
type frameEncoder struct {
	writer *bufio.Writer
	values *gob.Encoder
}

func newFrameEncoder(writer *bufio.Writer) frameEncoder {
	return frameEncoder{writer, gob.NewEncoder(writer)}
}

func (e frameEncoder) encodeFrame(f frame) error {
	envelope := reflect.ValueOf(f.Envelope).Elem()
	for index, name := range fieldNames {
		if value := envelope.Field(index); !value.IsZero() {
			if err := e.encodeField(name, value); err != nil {
				return err
			}
		}
	}
	if f.Compressed != nil {
		if err := e.encodeField(compressedName, reflect.ValueOf(f.Compressed)); err != nil {
			return err
		}
	}
	return e.writer.WriteByte(0)
}

func (e frameEncoder) encodeField(name string, value reflect.Value) error {
	// A bufio.Writer repeats its first error in every later call.
	_ = e.writer.WriteByte(byte(len(name)))
	_, _ = e.writer.WriteString(name)
	return e.values.EncodeValue(value)
}

// frameDecoder relies on gob reading no further than a value's end from an io.ByteReader.
type frameDecoder struct {
	reader *bufio.Reader
	values *gob.Decoder
}

func newFrameDecoder(reader *bufio.Reader) frameDecoder {
	return frameDecoder{reader, gob.NewDecoder(reader)}
}

// decodeFrame skips the fields that only a later release knows.
func (d frameDecoder) decodeFrame() (frame, error) {
	f := frame{Envelope: new(wire.Envelope)}
	for {
		nameLength, err := d.reader.ReadByte()
		if err != nil || nameLength == 0 {
			return f, err
		}
		name, err := d.reader.Peek(int(nameLength))
		if err != nil {
			return f, fmt.Errorf("read a field name of %d bytes: %w", nameLength, err)
		}
		var target reflect.Value
		if index, isKnown := fieldIndexes[string(name)]; isKnown {
			target = reflect.ValueOf(f.Envelope).Elem().Field(index).Addr()
		} else if string(name) == compressedName {
			target = reflect.ValueOf(&f.Compressed)
		}
		_, _ = d.reader.Discard(len(name)) // These bytes are buffered.
		if err := d.values.DecodeValue(target); err != nil {
			return f, err
		}
	}
}
