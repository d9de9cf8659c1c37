package server

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"github.com/coder/websocket"
)

func TestFramesOfEveryLengthClassArriveBetweenControlFrames(t *testing.T) {
	server := startTestServer(t, 2)
	random := rand.NewChaCha8([32]byte{})
	var clients []*websocket.Conn
	for _, mode := range []websocket.CompressionMode{websocket.CompressionDisabled, websocket.CompressionContextTakeover} {
		//nolint:bodyclose // Dial owns the body.
		client, _, err := websocket.Dial(server.ctx, server.url, &websocket.DialOptions{CompressionMode: mode})
		server.requireNoError(err)
		client.SetReadLimit(-1)
		t.Cleanup(func() { _ = client.CloseNow() })
		clients = append(clients, client)
	}
	var pings sync.WaitGroup
	for _, length := range []int{0, 125, 126, minCompressedBytes - 1, minCompressedBytes, 65535, 65536} {
		incompressible := make([]byte, length)
		_, _ = random.Read(incompressible)
		for _, message := range [][]byte{incompressible, bytes.Repeat([]byte("x"), length)} {
			for _, client := range clients {
				pings.Go(func() {
					if err := client.Ping(server.ctx); err != nil {
						t.Errorf("Ping: %v", err)
					}
				})
				server.exchangeMessage(client, message, message)
			}
		}
	}
	for _, client := range clients {
		client.CloseRead(server.ctx)
	}
	pings.Wait()
}

func TestEqualMessagesAreCompressedOnce(t *testing.T) {
	var cache frameCache
	message := bytes.Repeat([]byte("x"), minCompressedBytes)
	compressed, plain := cache.getFrame(message, true), cache.getFrame(message, false)
	if cache.getFrame(bytes.Clone(message), true) != compressed || cache.getFrame(bytes.Clone(message), false) != plain {
		t.Error("an equal message has another frame, expected the cached one")
	}
	if compressedCount, plainCount := len(compressed.getBytes()), len(plain.getBytes()); compressedCount > 100 || plainCount != 4+len(message) {
		t.Errorf("the frames of %d equal bytes have %d bytes with compression and %d without", len(message), compressedCount, plainCount)
	}
	// More messages than entries must collide.
	for value := range 2 * cachedFrameCount {
		other := bytes.Repeat([]byte{byte(value)}, minCompressedBytes)
		if frame := cache.getFrame(other, false).getBytes(); !bytes.HasSuffix(frame, other) {
			t.Fatalf("the frame of message %d has the payload of another", value)
		}
	}
}

type discardingConn struct{ net.Conn }

func (discardingConn) Write(data []byte) (int, error) { return len(data), nil }

func TestNoTextFrameFollowsACloseFrame(t *testing.T) {
	stream := frameStream{connection: discardingConn{}}
	if _, err := stream.Write([]byte{closeFrameByte, 0}); err != nil {
		t.Fatal(err)
	}
	for _, isCompressed := range []bool{false, true} {
		if _, err := stream.Write(appendFrame(nil, nil, isCompressed)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("Write with isCompressed %t returned %v, expected net.ErrClosed", isCompressed, err)
		}
	}
}
