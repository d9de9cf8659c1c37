// Package datakey encrypts the data messages in the store, with keys that the store role does not have.
//
// A node derives its Key from the private key of its certificate, so all nodes normally have the same one, also after a
// crash. While the certificates are being replaced there are several. Gateways then pass each node's Set to the others,
// and each node's Keeper stores the earlier keys under its own.
package datakey

import (
	"bytes"
	"cmp"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// An encrypted value is formatByte, the key's ID, a random nonce, and the XChaCha20-Poly1305 ciphertext. The nonce is
// long enough for a key that lasts for years.
const (
	// formatByte starts no JSON value.
	formatByte  = 1
	idBytes     = 8
	prefixBytes = 1 + idBytes + chacha20poly1305.NonceSizeX
)

// maxKeyCount bounds a Set, which a cluster that never stops extends with each rotation.
const maxKeyCount = 64

// ErrUnknownKey is the result of a decryption whose key the process lacks.
var ErrUnknownKey = errors.New("the value is encrypted with the key of a certificate that no reachable process has had")

// Key is a symmetric key.
type Key struct {
	Secret [chacha20poly1305.KeySize]byte `json:"secret"`
	// IssueSeconds is the Unix time at which the validity of its certificate starts.
	IssueSeconds int64 `json:"issue"`
}

func (k Key) getID() []byte {
	digest := sha256.Sum256(k.Secret[:])
	return digest[:idBytes]
}

func (k Key) newCipher() cipher.AEAD {
	aead, _ := chacha20poly1305.NewX(k.Secret[:]) // It fails only for another key size.
	return aead
}

// encrypt binds plaintext to context, which decrypt must be given too.
func (k Key) encrypt(context string, plaintext []byte) []byte {
	value := make([]byte, prefixBytes, prefixBytes+len(plaintext)+chacha20poly1305.Overhead)
	value[0] = formatByte
	copy(value[1:], k.getID())
	nonce := value[1+idBytes:]
	_, _ = rand.Read(nonce) // It never fails.
	return k.newCipher().Seal(value, nonce, plaintext, []byte(context))
}

func (k Key) hasEncrypted(value []byte) bool { return bytes.Equal(value[1:1+idBytes], k.getID()) }

func (k Key) decrypt(context string, value []byte) ([]byte, error) {
	plaintext, err := k.newCipher().Open(nil, value[1+idBytes:prefixBytes], value[prefixBytes:], []byte(context))
	if err != nil {
		return nil, fmt.Errorf("decrypt a value of %q: %w", context, err)
	}
	return plaintext, nil
}

func isEncrypted(value []byte) bool { return len(value) >= prefixBytes && value[0] == formatByte }

// Set has the keys that a process knows, the latest first. It is immutable.
type Set []Key

// Merge returns the latest maxKeyCount keys of s and other. Processes that merge each other's sets end with the same.
func (s Set) Merge(other Set) Set {
	merged := slices.Concat(s, other)
	slices.SortFunc(merged, func(a, b Key) int {
		return cmp.Or(cmp.Compare(b.IssueSeconds, a.IssueSeconds), bytes.Compare(a.Secret[:], b.Secret[:]))
	})
	merged = slices.Compact(merged)
	return merged[:min(len(merged), maxKeyCount)]
}

// GetDigest returns a value that differs between different sets, and is 0 for the empty one.
func (s Set) GetDigest() (digest uint64) {
	for _, key := range s {
		digest += binary.BigEndian.Uint64(key.getID()) ^ uint64(key.IssueSeconds)
	}
	return digest
}
