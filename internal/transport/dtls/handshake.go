package dtls

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	piondtls "github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/logging"
	"github.com/pion/transport/v5/packetio"

	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/internal/transport/srtp"
)

const (
	// flightInterval is the retransmission interval, without backoff. A shorter
	// one joins faster under loss, and repeats about 700 bytes needlessly on
	// links with a longer round trip.
	flightInterval = 200 * time.Millisecond
	// maxRecordSize keeps datagrams within a path MTU of 1,280 bytes.
	maxRecordSize = 1100
	// maxQueuedPackets bounds the datagrams that await the handshake's goroutine.
	maxQueuedPackets = 16
)

// silentLoggers discards pion's log, because every failure is returned as an error.
var silentLoggers = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}

type handshake struct {
	suite    *suite
	config   secure.HandshakeConfig
	inbound  *packetio.Buffer
	cancel   context.CancelFunc
	exporter earlyExporter
	// isClosed belongs to the event loop.
	isClosed bool
}

func (s *suite) StartHandshake(config secure.HandshakeConfig) secure.Handshake {
	ctx, cancel := context.WithCancel(context.Background())
	h := &handshake{suite: s, config: config, inbound: packetio.NewBuffer(), cancel: cancel}
	h.inbound.SetLimitCount(maxQueuedPackets)
	go h.run(ctx)
	return h
}

func (h *handshake) HandlePacket(packet []byte) {
	_, _ = h.inbound.Write(packet, nil) // A full queue is packet loss, which DTLS repairs.
}

func (h *handshake) Close() {
	h.isClosed = true
	h.cancel()
}

// postUnlessClosed also suppresses the close_notify alert, which would end the peer's media session.
func (h *handshake) postUnlessClosed(callback func()) {
	h.suite.post(func() {
		if !h.isClosed {
			callback()
		}
	})
}

func (h *handshake) run(ctx context.Context) {
	var keys secure.Keys
	conn, err := h.newConn()
	if err == nil {
		// The connection outlives the handshake to repeat the last flight.
		defer func() { context.AfterFunc(ctx, func() { _ = conn.Close() }) }()
		keys, err = exchangeKeys(ctx, conn)
	}
	if err == nil {
		err = h.exporter.verifyKeys(keys)
	}
	if err != nil {
		err = fmt.Errorf("DTLS handshake: %w", err)
	}
	h.postUnlessClosed(func() { h.config.HandleResult(keys, err) })
}

func (h *handshake) newConn() (*piondtls.Conn, error) {
	// The peer is authenticated by its fingerprint instead of a certificate chain.
	options := []piondtls.Option{
		piondtls.WithCertificates(h.suite.keyPair),
		piondtls.WithInsecureSkipVerify(true),
		piondtls.WithVerifyPeerCertificate(h.verifyFingerprint),
		piondtls.WithCipherSuites(piondtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, piondtls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256),
		piondtls.WithEllipticCurves(elliptic.P256), // Faster in Go than X25519.
		piondtls.WithFlightInterval(flightInterval),
		piondtls.WithDisableRetransmitBackoff(true),
		piondtls.WithMTU(maxRecordSize),
		piondtls.WithLoggerFactory(silentLoggers),
	}
	// The server chooses the profile, and Chromium prefers AES-CM, which costs six times as much.
	clientOptions := []piondtls.ClientOption{piondtls.WithSRTPProtectionProfiles(piondtls.SRTP_AEAD_AES_128_GCM)}
	if h.config.HandleEarlyKeys != nil {
		clientOptions = append(clientOptions, piondtls.WithKeyLogWriter(&h.exporter))
	}
	// ICE has already validated the address, so the cookie exchange is skipped.
	serverOptions := []piondtls.ServerOption{
		piondtls.WithClientAuth(piondtls.RequireAnyClientCert), piondtls.WithInsecureSkipVerifyHello(true),
		piondtls.WithSRTPProtectionProfiles(piondtls.SRTP_AEAD_AES_128_GCM, piondtls.SRTP_AES128_CM_HMAC_SHA1_80),
	}
	for _, option := range options {
		clientOptions, serverOptions = append(clientOptions, option), append(serverOptions, option)
	}
	if h.config.Role == secure.RoleClient {
		return piondtls.ClientWithOptions(packetConn{h}, placeholderAddress, clientOptions...)
	}
	return piondtls.ServerWithOptions(packetConn{h}, placeholderAddress, serverOptions...)
}

func (h *handshake) verifyFingerprint(chain [][]byte, _ [][]*x509.Certificate) error {
	if len(chain) == 0 {
		return errors.New("peer sent no certificate")
	}
	if actual := computeFingerprint(chain[0]); actual != h.config.RemoteFingerprint {
		return fmt.Errorf("certificate fingerprint %q differs from the signalled %q", actual, h.config.RemoteFingerprint)
	}
	return nil
}

func exchangeKeys(ctx context.Context, conn *piondtls.Conn) (secure.Keys, error) {
	ctx, cancel := context.WithTimeout(ctx, secure.HandshakeTimeout)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		return secure.Keys{}, err
	}
	profile, _ := conn.SelectedSRTPProtectionProfile()
	materialSize, err := srtp.GetMaterialSize(uint16(profile))
	if err != nil {
		return secure.Keys{}, err
	}
	state, _ := conn.ConnectionState() // An empty state fails the export.
	material, err := state.ExportKeyingMaterial(exporterLabel, nil, materialSize)
	return secure.Keys{Profile: uint16(profile), Material: material}, err
}

// placeholderAddress stands for both ends: ICE decides where datagrams go.
var placeholderAddress = &net.UDPAddr{}

// packetConn connects pion's goroutines to the event loop.
type packetConn struct{ handshake *handshake }

func (c packetConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, _, err := c.handshake.inbound.Read(buffer, nil)
	c.handshake.exporter.inspectDatagram(buffer[:size])
	return size, placeholderAddress, err
}

func (c packetConn) WriteTo(packet []byte, _ net.Addr) (int, error) {
	packet = bytes.Clone(packet)
	h := c.handshake
	h.postUnlessClosed(func() { h.config.Send(packet) })
	if keys := h.exporter.takeKeys(); keys != nil {
		h.postUnlessClosed(func() { h.config.HandleEarlyKeys(*keys) })
	}
	return len(packet), nil
}

func (c packetConn) Close() error                         { return c.handshake.inbound.Close() }
func (c packetConn) LocalAddr() net.Addr                  { return placeholderAddress }
func (c packetConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c packetConn) SetWriteDeadline(time.Time) error     { return nil }

func (c packetConn) SetReadDeadline(deadline time.Time) error {
	return c.handshake.inbound.SetReadDeadline(deadline)
}
