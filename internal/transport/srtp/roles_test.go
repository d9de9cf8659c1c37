package srtp

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/curvato/steadycall/internal/transport/secure"
)

func TestSwappedKeysReplaceTheOtherRole(t *testing.T) {
	for _, profile := range []uint16{secure.ProfileAESGCM, secure.ProfileAESCM} {
		size, _ := GetMaterialSize(profile)
		keys := secure.Keys{Profile: profile, Material: make([]byte, size)}
		_, _ = rand.Read(keys.Material)
		encryptPacket := func(config secure.CipherConfig) []byte {
			cipher, err := NewCipher(config)
			if err != nil {
				t.Fatal(err)
			}
			packet, err := cipher.EncryptRTP(append(make([]byte, 0, 64), "\x80\x6f\x00\x01timessrcpayload"...))
			if err != nil {
				t.Fatal(err)
			}
			return packet
		}
		expected := encryptPacket(secure.CipherConfig{Keys: keys, Role: secure.RoleClient})
		if actual := encryptPacket(secure.CipherConfig{Keys: keys.SwapRoles(), Role: secure.RoleServer}); !bytes.Equal(expected, actual) {
			t.Errorf("profile %d: ciphertext is %x, expected %x", profile, actual, expected)
		}
	}
}
