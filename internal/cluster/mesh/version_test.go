package mesh

import (
	"crypto/tls"
	"encoding/gob"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// earlierFrame is the unit on the wire of versions 1 and 2.
type earlierFrame struct {
	Address  string
	Envelope *wire.Envelope
}

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

// runWithOtherVersions passes a node, and the TLS configuration of a peer with another version.
func runWithOtherVersions(t *testing.T, connect func(*testing.T, *testNode, *tls.Config) *tls.Conn) {
	t.Helper()
	for name, protocols := range map[string][]string{"first": nil, "later": {anyVersionProtocol + "/99", anyVersionProtocol}} {
		t.Run(name, func(t *testing.T) {
			tlsConfig, lines := newClusterTLS(t), make(logLines, 16)
			node := startLoggingNode(t, tlsConfig, "127.0.0.1:0", slog.New(slog.NewTextHandler(lines, nil)))
			tlsConfig.NextProtos = protocols
			socket := connect(t, node, tlsConfig)
			defer socket.Close()
			requireNoError(t, socket.SetDeadline(time.Now().Add(30*time.Second)))
			if err := gob.NewDecoder(socket).Decode(&earlierFrame{}); err == nil || !strings.Contains(err.Error(), "AnotherMeshVersion") {
				t.Fatalf("the peer's error is %v, expected one that names the mesh version", err)
			}
			if line := <-lines; !strings.Contains(line, "level=ERROR") || !strings.Contains(line, "mesh version") {
				t.Errorf("the log has %q, expected an error that names the mesh version", line)
			}
			for len(node.inputs) > 0 {
				if received := <-node.inputs; received.envelope != nil {
					t.Errorf("the handler got %+v, expected no message and no orderly close", received)
				}
			}
		})
	}
}

func TestDiallerOfAnotherVersionIsRefused(t *testing.T) {
	runWithOtherVersions(t, func(t *testing.T, node *testNode, tlsConfig *tls.Config) *tls.Conn {
		socket, err := tls.Dial("tcp", node.address, tlsConfig)
		requireNoError(t, err)
		requireNoError(t, gob.NewEncoder(socket).Encode(earlierFrame{Address: "other:1", Envelope: newNumberedEnvelope(1)}))
		return socket
	})
}

func TestListenerOfAnotherVersionGetsNoMessage(t *testing.T) {
	runWithOtherVersions(t, func(t *testing.T, node *testNode, tlsConfig *tls.Config) *tls.Conn {
		listener, err := tls.Listen("tcp", "127.0.0.1:0", tlsConfig)
		requireNoError(t, err)
		defer listener.Close()
		node.send(listener.Addr().String(), newNumberedEnvelope(1))
		socket, err := listener.Accept()
		requireNoError(t, err)
		return socket.(*tls.Conn)
	})
}
