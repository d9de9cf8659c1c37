package server

import (
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"hash/maphash"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// The WebSocket library compresses a message again for each recipient. So the gateway encodes its own
// text frames (RFC 6455, 5.2; RFC 7692, 7.2.1), and leaves the handshake, reading and control frames to the library.
const (
	textFrameByte  = 0x81
	closeFrameByte = 0x88
	compressedBit  = 0x40
	maxHeaderBytes = 10
	// deflateTailBytes end each flush of a compressor, and are not sent.
	deflateTailBytes = 4

	// frameCache holds at most 2 * cachedFrameCount * maxCachedBytes. Only a Joined exceeds maxCachedBytes by much,
	// and no two are equal. With fewer entries, a broadcast is more often evicted before its last write.
	cachedFrameCount = 128
	maxCachedBytes   = 128 << 10
)

var (
	frameHashSeed = maphash.MakeSeed()
	compressors   = sync.Pool{New: func() any {
		compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // It fails only for an invalid level.
		return compressor
	}}
)

// appendFrame appends an unmasked, final text frame with payload.
func appendFrame(buffer, payload []byte, isCompressed bool) []byte {
	firstByte := byte(textFrameByte)
	if isCompressed {
		firstByte |= compressedBit
	}
	switch length := len(payload); {
	case length < 126:
		buffer = append(buffer, firstByte, byte(length))
	case length <= math.MaxUint16:
		buffer = binary.BigEndian.AppendUint16(append(buffer, firstByte, 126), uint16(length))
	default:
		buffer = binary.BigEndian.AppendUint64(append(buffer, firstByte, 127), uint64(length))
	}
	return append(buffer, payload...)
}

func compressMessage(message []byte) []byte {
	var output bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&output)
	// A bytes.Buffer returns no error.
	_, _ = compressor.Write(message)
	_ = compressor.Flush()
	return output.Bytes()[:output.Len()-deflateTailBytes]
}

// sharedFrame is a message of at least minCompressedBytes, which is encoded once for all its recipients.
type sharedFrame struct {
	message      []byte
	isCompressed bool
	once         sync.Once
	encoded      []byte
	// isEncoded means that getBytes does not block.
	isEncoded atomic.Bool
}

// getBytes returns the frame. The first call waits for one of compressionSlots, and concurrent calls for the first.
func (f *sharedFrame) getBytes() []byte {
	f.once.Do(func() {
		compressionSlots <- struct{}{}
		defer func() { <-compressionSlots }()
		payload := f.message
		if f.isCompressed {
			payload = compressMessage(payload)
		}
		f.encoded = appendFrame(nil, payload, f.isCompressed)
		f.isEncoded.Store(true)
	})
	return f.encoded
}

// frameCache is indexed by a hash of the message, so it also finds replays and fragments that were built separately.
type frameCache [cachedFrameCount]atomic.Pointer[sharedFrame]

// getFrame returns the cached frame of message, or a new one.
func (c *frameCache) getFrame(message []byte, isCompressed bool) *sharedFrame {
	if len(message) > maxCachedBytes {
		return &sharedFrame{message: message, isCompressed: isCompressed}
	}
	index := maphash.Bytes(frameHashSeed, message) % (cachedFrameCount / 2) * 2
	if isCompressed {
		index++
	}
	frame := c[index].Load()
	if frame == nil || !bytes.Equal(frame.message, message) {
		frame = &sharedFrame{message: message, isCompressed: isCompressed}
		c[index].Store(frame)
	}
	return frame
}

// upgradeWriter is the http.ResponseWriter of a handshake. It directs the library's control frames to stream.
// Each is smaller than the library's buffer, and so is one Write.
type upgradeWriter struct {
	http.ResponseWriter
	stream *frameStream
}

// Hijack implements http.Hijacker.
func (w *upgradeWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err == nil {
		w.stream.connection = connection
		buffers.Writer.Reset(w.stream)
	}
	return connection, buffers, err
}

// frameStream is the sending side of a connection, above TLS.
type frameStream struct {
	mutex        sync.Mutex
	connection   net.Conn
	hasSentClose bool
}

// Write takes whole frames. It refuses text frames after a close frame (RFC 6455, 5.5.1).
func (s *frameStream) Write(frames []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasSentClose && frames[0]&^compressedBit == textFrameByte {
		return 0, net.ErrClosed
	}
	s.hasSentClose = s.hasSentClose || frames[0] == closeFrameByte
	return s.connection.Write(frames)
}
