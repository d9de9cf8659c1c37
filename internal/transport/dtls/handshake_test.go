package dtls

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/transport/secure"
)

type handshakeResult struct {
	keys, earlyKeys secure.Keys
	err             error
}

func newCertificate(t testing.TB) *Certificate {
	t.Helper()
	certificate, err := NewCertificate()
	if err != nil {
		t.Fatal(err)
	}
	return certificate
}

// runHandshake connects two ends, indexed by role, and drops the datagram with lostIndex.
func runHandshake(certificates [2]*Certificate, expectedFingerprints [2]string, lostIndex int) (results [2]handshakeResult) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	posted := make(chan func(), 64)
	var handshakes [2]secure.Handshake
	datagramCount, resultCount := 0, 0
	for role := range handshakes {
		handshakes[role] = NewSuite(certificates[role], func(callback func()) { posted <- callback }).StartHandshake(secure.HandshakeConfig{
			Role:              secure.Role(role),
			RemoteFingerprint: expectedFingerprints[role],
			Send: func(packet []byte) {
				if datagramCount++; datagramCount-1 != lostIndex {
					handshakes[1-role].HandlePacket(packet)
				}
			},
			HandleEarlyKeys: func(keys secure.Keys) { results[role].earlyKeys = keys },
			HandleResult: func(keys secure.Keys, err error) {
				results[role].keys, results[role].err = keys, err
				resultCount++
			},
		})
		defer handshakes[role].Close()
	}
	for resultCount < 2 && ctx.Err() == nil {
		select {
		case callback := <-posted:
			callback()
		case <-ctx.Done():
		}
	}
	return results
}

// synctest also fails the test if a goroutine outlives Close.
func TestHandshakeSurvivesLossOfAnyFlight(t *testing.T) {
	server, client := newCertificate(t), newCertificate(t)
	for lostIndex := -1; lostIndex < 4; lostIndex++ {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			results := runHandshake([2]*Certificate{server, client}, [2]string{client.fingerprint, server.fingerprint}, lostIndex)
			if results[0].err != nil || results[1].err != nil || results[0].keys.Profile != secure.ProfileAESGCM ||
				!bytes.Equal(results[0].keys.Material, results[1].keys.Material) {
				t.Errorf("lostIndex %d: expected equal AES-GCM keys, actual %+v", lostIndex, results)
			}
			if !bytes.Equal(results[secure.RoleClient].earlyKeys.Material, results[0].keys.Material) || results[secure.RoleServer].earlyKeys.Material != nil {
				t.Errorf("lostIndex %d: expected the final keys as the early keys of the client only, actual %+v", lostIndex, results)
			}
			if elapsed := time.Since(start); elapsed > flightInterval {
				t.Errorf("lostIndex %d: took %v in virtual time, expected at most %v", lostIndex, elapsed, flightInterval)
			}
		})
	}
}

func TestHandshakeRejectsUnsignalledCertificate(t *testing.T) {
	server, client := newCertificate(t), newCertificate(t)
	for role := range 2 {
		synctest.Test(t, func(t *testing.T) {
			fingerprints := [2]string{client.fingerprint, server.fingerprint}
			fingerprints[role] = secure.FormatFingerprint([32]byte{})
			results := runHandshake([2]*Certificate{server, client}, fingerprints, -1)
			if results[role].err == nil || !strings.Contains(results[role].err.Error(), "fingerprint") || results[1-role].err == nil {
				t.Errorf("role %d: expected a fingerprint error, actual %+v", role, results)
			}
			if results[role].earlyKeys.Material != nil {
				t.Errorf("role %d: expected no early keys for an unsignalled certificate", role)
			}
		})
	}
}

func BenchmarkBothEnds(b *testing.B) {
	server, client := newCertificate(b), newCertificate(b)
	for b.Loop() {
		runHandshake([2]*Certificate{server, client}, [2]string{client.fingerprint, server.fingerprint}, -1)
	}
}
