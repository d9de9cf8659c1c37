package backup

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

func TestNoFlippedBitChangesTheRestoredStore(t *testing.T) {
	source := newExecutor(2, "value")
	_, _ = source(store.Transaction{Then: []store.Operation{schema.NewPut(schema.GetHeaderKey("call"), roster.Header{Room: "call"})}})
	expected := saveToString(t, source)
	for bit := range 8 * len(expected) {
		damaged, target := []byte(expected), newExecutor(0, "")
		damaged[bit/8] ^= 1 << (bit % 8)
		count, err := Restore(target, strings.NewReader(string(damaged)))
		if entries, _ := readEntries(target); err == nil && !maps.Equal(readValues(target), readValues(source)) || err != nil && len(entries) > 0 {
			t.Fatalf("restored %d keys with error %v from %s", count, err, damaged)
		}
	}
}

func TestBackupWithoutChecksumIsDecodedBeforeItIsRestored(t *testing.T) {
	header := schema.Encode(schema.BaseFormat, roster.Header{Room: "call"})
	for _, test := range []struct {
		key     string
		value   []byte
		isValid bool
	}{
		{schema.GetHeaderKey("call"), header, true},
		{schema.GetHeaderKey("call"), header[1:], false},
		{schema.GetHeaderKey("other"), header, false},
		{schema.GetRosterPrefix("call") + "members/00000001", []byte("{"), false},
	} {
		content, _ := json.Marshal(archive{Format: formatVersion, Values: map[string][]byte{test.key: test.value}})
		// An editor may add a byte order mark and CRLF.
		if _, err := Restore(newExecutor(0, ""), strings.NewReader("\uFEFF"+string(content)+"\r\n")); (err == nil) != test.isValid {
			t.Errorf("key %q with value %q: error is %v, expected isValid %t", test.key, test.value, err, test.isValid)
		}
	}
}
