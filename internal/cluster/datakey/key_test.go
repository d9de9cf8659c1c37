package datakey

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
)

func TestValueOpensOnlyUnchangedWithItsKeyAndContext(t *testing.T) {
	writer, reader, plaintext := Keyring{own: Key{Secret: [32]byte{1}}}, Keyring{}, []byte("a private text")
	value := writer.Encrypt("room", plaintext)
	if _, err := reader.Decrypt("room", value); !errors.Is(err, ErrUnknownKey) || !reader.LacksKey(value) {
		t.Fatalf("a reader without the key has the error %v, expected ErrUnknownKey", err)
	}
	reader.addKeys(Set{writer.own})
	if actual, err := reader.Decrypt("room", value); err != nil || !bytes.Equal(actual, plaintext) {
		t.Fatalf("Decrypt returned %q and %v, expected %q", actual, err, plaintext)
	}
	if _, err := reader.Decrypt("other-room", value); err == nil {
		t.Error("the value opens in another context")
	}
	if _, err := reader.Decrypt("room", value[:len(value)-1]); err == nil {
		t.Error("a truncated value opens")
	}
	if bytes.Equal(value, writer.Encrypt("room", plaintext)) {
		t.Error("two values have one nonce")
	}
}

func TestSetsBeyondTheLimitConvergeOnTheLatestKeys(t *testing.T) {
	var sets [2]Set
	for index := range 3 * maxKeyCount {
		sets[index%2] = sets[index%2].Merge(Set{{Secret: [32]byte{byte(index)}, IssueSeconds: int64(index)}})
	}
	first, second := sets[0].Merge(sets[1]), sets[1].Merge(sets[0])
	if !slices.Equal(first, second) || len(first) != maxKeyCount || first[maxKeyCount-1].IssueSeconds != 2*maxKeyCount {
		t.Fatalf("the sets are %v and %v, expected the latest %d keys", first, second, maxKeyCount)
	}
}

func BenchmarkEncryption(b *testing.B) {
	for _, byteCount := range []int{200, 32 << 10} {
		b.Run(fmt.Sprint(byteCount), func(b *testing.B) {
			keys, plaintext := Keyring{}, make([]byte, byteCount)
			for b.Loop() {
				keys.Encrypt("room", plaintext)
			}
		})
	}
}
