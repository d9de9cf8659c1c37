package mesh

import (
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

const (
	// anyVersionProtocol is the ALPN protocol on which two different versions agree, so that each end can name the cause.
	anyVersionProtocol = "steadycall-mesh"
	// mismatchLogInterval spaces the log lines about other versions, whose processes dial several times a second.
	mismatchLogInterval = 10 * time.Second
)

var (
	versionProtocol    = fmt.Sprintf("%s/%d", anyVersionProtocol, wire.MeshVersion)
	errVersionMismatch = fmt.Errorf("the peer does not use mesh version %d; run one release on all nodes and gateways", wire.MeshVersion)
)

// peerUsesAnotherMeshVersion is not a valid greeting. Version 1 negotiates no protocol, and logs this type's name in its decoding error.
type peerUsesAnotherMeshVersion struct{ Address int }

func addVersionProtocols(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{versionProtocol, anyVersionProtocol}
	return config
}

// checkVersion follows the handshake. After an error the caller must close the connection.
func (c *connection) checkVersion(address string) error {
	if c.socket.ConnectionState().NegotiatedProtocol == versionProtocol {
		return nil
	}
	c.mesh.mismatchLog.Do(func() {
		c.mesh.config.Logger.Error("refused a cluster peer", "peer", address, "error", errVersionMismatch)
	})
	return errors.Join(errVersionMismatch, gob.NewEncoder(c.socket).Encode(peerUsesAnotherMeshVersion{wire.MeshVersion}))
}
