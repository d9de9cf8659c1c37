package srtp

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha1"
	"fmt"

	"github.com/curvato/steadycall/internal/transport/secure"
)

const (
	keySize     = 16
	gcmSaltSize = 12
	cmSaltSize  = 14
)

// A key derivation label (RFC 3711, section 4.3) is a protocol's plus a purpose's.
const (
	labelRTP  = 0
	labelRTCP = 3

	labelEncryption     = 0
	labelAuthentication = 1
	labelSalt           = 2
)

// transform protects packets under one set of session keys. The seal methods
// work in place. The open methods write to scratch and leave packet unchanged.
type transform interface {
	sealRTP(packet []byte, headerSize int, ssrc uint32, index uint64) []byte
	openRTP(scratch, packet []byte, headerSize int, ssrc uint32, index uint64) (plaintext []byte, ok bool)
	sealRTCP(packet []byte, ssrc, index uint32) []byte
	// readRTCPIndexField reports false for a packet that is too short for openRTCP.
	readRTCPIndexField(packet []byte) (field uint32, ok bool)
	openRTCP(scratch, packet []byte, ssrc, index uint32) (plaintext []byte, ok bool)
}

// GetMaterialSize returns the length of secure.Keys.Material for an SRTP profile.
func GetMaterialSize(profile uint16) (int, error) {
	switch profile {
	case secure.ProfileAESGCM:
		return 2 * (keySize + gcmSaltSize), nil
	case secure.ProfileAESCM:
		return 2 * (keySize + cmSaltSize), nil
	default:
		return 0, fmt.Errorf("SRTP profile %#04x is not supported", profile)
	}
}

// newTransform splits valid material as in RFC 5764: client key, server key, client salt, server salt.
func newTransform(keys secure.Keys, isServerKey bool, protocolLabel byte) transform {
	masterKeys, salts := keys.Material[:2*keySize], keys.Material[2*keySize:]
	masterKey, masterSalt := masterKeys[:keySize], salts[:len(salts)/2]
	if isServerKey {
		masterKey, masterSalt = masterKeys[keySize:], salts[len(salts)/2:]
	}
	master, _ := aes.NewCipher(masterKey) // Fails only for other key sizes.
	deriveKey := func(purposeLabel byte, size int) []byte {
		counter, key := make([]byte, aes.BlockSize), make([]byte, size)
		copy(counter, masterSalt)
		counter[7] ^= protocolLabel + purposeLabel
		cipher.NewCTR(master, counter).XORKeyStream(key, key)
		return key
	}
	block, _ := aes.NewCipher(deriveKey(labelEncryption, keySize))
	salt := deriveKey(labelSalt, len(masterSalt))
	if keys.Profile == secure.ProfileAESCM {
		return &cmTransform{block: block, mac: hmac.New(sha1.New, deriveKey(labelAuthentication, sha1.Size)), salt: [cmSaltSize]byte(salt)}
	}
	aead, _ := cipher.NewGCM(block) // Fails only for other block sizes.
	return &gcmTransform{aead: aead, salt: [gcmSaltSize]byte(salt)}
}
