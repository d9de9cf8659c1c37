package maskedgzip

import (
	"bytes"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/schema"
)

// masked replaces each byte that may be a user's. No public byte has that value.
const masked = 0

// publicNames are the frequent JSON fields, and publicKeyParts the frequent parts of keys. A user's text that equals or
// contains one reveals only that. Any other field is correct, but not compressed: a map's keys can be users' texts too.
var (
	publicNames = newNameSet(`format record room owner standby secondStandby address incarnation epoch lastEpoch reservedEpochs
		version memberCount writeTime logTime creationTime unreportedVersion messages tracked clock kind member id identity name
		publishing microphone camera screen requestId rights publish subscribe data videoSlots signallingOnly attempt token
		issue expiry tokenDigest time region section reason exposure droppedHolders history meeting span`)
	publicKeyParts = [][]byte{[]byte(schema.HeaderPrefix), []byte(schema.RosterPrefix), []byte("/log/000000000")}
)

func newNameSet(text string) map[string]bool {
	names := map[string]bool{}
	for name := range strings.FieldsSeq(text) {
		names[name] = true
	}
	return names
}

// appendMask appends data to mask, with every byte masked but those of publicKeyParts, of publicNames and of their numbers.
func appendMask(mask, data []byte) []byte {
	for len(data) > 0 {
		if length := measurePublicPrefix(data); length > 0 {
			mask, data = append(mask, data[:length]...), data[length:]
		} else {
			mask, data = append(mask, masked), data[1:]
		}
	}
	return mask
}

func measurePublicPrefix(data []byte) int {
	for _, part := range publicKeyParts {
		if bytes.HasPrefix(data, part) {
			return len(part)
		}
	}
	// The punctuation before a field includes the end of a string.
	field := bytes.TrimPrefix(bytes.TrimPrefix(data, []byte(`",`)), []byte("{"))
	if length := measureField(field); length > 0 {
		return len(data) - len(field) + length
	}
	return 0
}

// measureField returns the length of a public `"name":` up to the next string. A user's string cannot hold one, since its quotes are escaped.
func measureField(data []byte) int {
	if len(data) == 0 || data[0] != '"' {
		return 0
	}
	name, value, isField := bytes.Cut(data[1:min(len(data), maxMatchLength)], []byte(`"`))
	if !isField || !bytes.HasPrefix(value, []byte(":")) || !publicNames[string(name)] {
		return 0
	}
	length := len(name) + len(`"":`)
	if bytes.HasPrefix(value, []byte(`:"`)) {
		return length + 1
	}
	return length + len(data[length:]) - len(bytes.TrimLeft(data[length:], "0123456789-truefals{}[],"))
}
