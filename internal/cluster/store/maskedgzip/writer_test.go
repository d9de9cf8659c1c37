package maskedgzip

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/protocol"
)

// compressMessages fails unless a standard reader returns each message after its Flush. It returns their compressed sizes.
func compressMessages(t testing.TB, messages ...[]byte) (sizes []int) {
	t.Helper()
	var stream bytes.Buffer
	var reader io.Reader
	writer := NewWriter(&stream)
	for index, expected := range messages {
		unreadCount := stream.Len()
		_, _ = writer.Write(expected)
		err := writer.Flush()
		sizes = append(sizes, stream.Len()-unreadCount)
		if reader == nil {
			reader, err = gzip.NewReader(&stream)
		}
		actual := make([]byte, len(expected))
		if err == nil {
			_, err = io.ReadFull(reader, actual)
		}
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("message %d of %d bytes differs after decoding, with error %v", index, len(expected), err)
		}
	}
	return sizes
}

// encodeJoin returns the keys and values of a write that has text wherever a user chooses one.
func encodeJoin(version uint64, text string) []byte {
	owner := roster.Grant{Address: "10.0.0.11:7891", Incarnation: 13867064993928934385, Epoch: 1}
	header := schema.NewPut(schema.GetHeaderKey("room"), roster.Header{Room: text, Owner: owner, Standby: owner, Version: version})
	attributes := protocol.NewAttributes(map[string]string{text: text})
	record := roster.Record{Member: protocol.Member{Identity: text, Name: text, Attributes: attributes}, RequestID: text}
	member := schema.NewPut(schema.GetRosterPrefix(text), record)
	floor := schema.NewPut(schema.FloorPrefix, map[string]uint64{text: version})
	return fmt.Append(nil, header.Key, string(header.Value), member.Key, string(member.Value), string(floor.Value))
}

func TestSizeIsTheSameWhetherAGuessRepeatsASecretOrNot(t *testing.T) {
	for _, pattern := range []string{"%s", `"%s":1,`, `{"%s":{`, `\"%s\":1`, `","%s":true`, `"name":"%s`} {
		for _, texts := range [][2]string{{"AdaLovelace", "GraceHopper"}, {"15550100123", "74992837465"}, {"aaaaaaaaaaa", "qwertyuiopz"}} {
			secret, wrongGuess := fmt.Sprintf(pattern, texts[0]), fmt.Sprintf(pattern, texts[1])
			expected := compressMessages(t, encodeJoin(1, secret), encodeJoin(2, wrongGuess))[1]
			if actual := compressMessages(t, encodeJoin(1, secret), encodeJoin(2, secret))[1]; actual != expected {
				t.Errorf("the guess %q takes %d bytes, expected the %d of %q", secret, actual, expected, wrongGuess)
			}
		}
	}
}

func TestRecordsAreCompressed(t *testing.T) {
	second := encodeJoin(2, "grace")
	if size := compressMessages(t, encodeJoin(1, "ada"), second)[1]; size > len(second)/2 {
		t.Errorf("a write of %d bytes takes %d, expected at most half", len(second), size)
	}
}

func TestEveryLengthAndDistanceIsDecoded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	messages := [][]byte{nil}
	for range 3000 {
		noise := make([]byte, random.IntN(1<<random.IntN(17)))
		for index := range noise {
			noise[index] = byte(random.Uint32())
		}
		messages = append(messages, fmt.Appendf(noise, `"field":%s`, strings.Repeat(fmt.Sprint(random.IntN(99)), random.IntN(200))))
	}
	compressMessages(t, messages...)
}

func FuzzWriter(f *testing.F) {
	f.Add(encodeJoin(1, "ada"), encodeJoin(2, "grace"))
	f.Fuzz(func(t *testing.T, first, second []byte) { compressMessages(t, first, second, first) })
}
