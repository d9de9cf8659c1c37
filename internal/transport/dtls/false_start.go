package dtls

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/pion/dtls/v3/pkg/crypto/prf"

	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/internal/transport/srtp"
)

const exporterLabel = "EXTRACTOR-dtls_srtp"

// earlyExporter derives a client's SRTP keys (RFC 5705) before the server's Finished, which pion's exporter awaits.
// pion logs the master secret only after it has verified the server's certificate and signature.
// The client must offer only ProfileAESGCM, and only cipher suites with ECDHE, an AEAD and SHA-256.
type earlyExporter struct {
	serverRandom atomic.Pointer[[]byte]
	keys         atomic.Pointer[secure.Keys]
	isTaken      atomic.Bool
}

// inspectDatagram records the random value of the first ServerHello, of which pion exposes only a part.
func (e *earlyExporter) inspectDatagram(datagram []byte) {
	const contentTypeHandshake, typeServerHello = 22, 2
	const typeOffset, randomOffset, randomEnd = 13, 27, 59
	if len(datagram) >= randomEnd && datagram[0] == contentTypeHandshake && datagram[typeOffset] == typeServerHello {
		serverRandom := slices.Clone(datagram[randomOffset:randomEnd])
		e.serverRandom.CompareAndSwap(nil, &serverRandom)
	}
}

// Write takes one line in the NSS key log format. After an error, the handshake continues without early keys.
func (e *earlyExporter) Write(line []byte) (int, error) {
	serverRandom := e.serverRandom.Load()
	if serverRandom == nil {
		return 0, errors.New("no datagram began with a ServerHello")
	}
	var clientRandom, masterSecret []byte
	_, scanErr := fmt.Sscanf(string(line), "CLIENT_RANDOM %x %x", &clientRandom, &masterSecret)
	materialSize, sizeErr := srtp.GetMaterialSize(secure.ProfileAESGCM)
	seed := slices.Concat([]byte(exporterLabel), clientRandom, *serverRandom)
	material, hashErr := prf.PHash(masterSecret, seed, materialSize, sha256.New)
	if err := errors.Join(scanErr, sizeErr, hashErr); err != nil {
		return 0, err
	}
	e.keys.Store(&secure.Keys{Profile: secure.ProfileAESGCM, Material: material})
	return len(line), nil
}

// takeKeys returns the early keys once, and otherwise nil.
func (e *earlyExporter) takeKeys() *secure.Keys {
	if keys := e.keys.Load(); keys != nil && !e.isTaken.Swap(true) {
		return keys
	}
	return nil
}

// verifyKeys compares the early keys, if any, with those of the completed handshake.
func (e *earlyExporter) verifyKeys(keys secure.Keys) error {
	if earlyKeys := e.keys.Load(); earlyKeys != nil && !slices.Equal(earlyKeys.Material, keys.Material) {
		return errors.New("the early SRTP keys differ from the exported keys")
	}
	return nil
}
