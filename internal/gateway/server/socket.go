package server

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/tcp"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxQueuedBytes is the backlog at which a client that does not read is disconnected.
	// It holds the roster of a room of several thousand. The client loses nothing: it resumes.
	maxQueuedBytes = 4 << 20
	// maxUnsentBytes is what the kernel may hold unsent. A heartbeat or an offer cannot overtake those bytes.
	maxUnsentBytes = 8 << 10
	// minCompressedBytes selects offers and large rosters, which would take over a second on a
	// weak link, and every fragment. A lower threshold spends the compressor's set-up cost on routine messages.
	minCompressedBytes = protocol.FragmentBytes / 2
	// maxDiscardedBytes is how much of an oversized message is skipped before the connection
	// is closed. It also bounds the work of inflating one message.
	maxDiscardedBytes = 16 << 20
	// closeTimeout is how long the last messages may take after Socket.Close.
	closeTimeout = 5 * time.Second
)

// connection is the part of gateway.Connection that the driver calls, on the loop.
type connection interface {
	HandleMessage(message []byte)
	HandleClose()
}

// signallingHandler upgrades requests to WebSocket and attaches them to the gateway core.
type signallingHandler struct {
	// ctx ends every connection.
	ctx     context.Context
	post    func(callback func())
	accept  func(socket gateway.Socket, openTime eventloop.Time) connection
	writers writerPool
	frames  frameCache
}

// runAfterBacklog calls callback once the loop has done its present work, and the resulting messages have been written.
// A gateway that lacks CPU falls behind in its writes long before its loop does.
func (h *signallingHandler) runAfterBacklog(callback func()) {
	h.post(func() { h.writers.runAfterWrites(callback) })
}

func (h *signallingHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	openTime := eventloop.ReadClock()
	stream := &frameStream{}
	// Every origin may connect: the credential is the token in the join, never a cookie.
	webSocket, err := websocket.Accept(&upgradeWriter{writer, stream}, request, &websocket.AcceptOptions{
		Subprotocols:    []string{protocol.Subprotocol},
		OriginPatterns:  []string{"*"},
		CompressionMode: websocket.CompressionNoContextTakeover,
	})
	if err != nil {
		return // Accept has written the response.
	}
	defer webSocket.CloseNow()
	// The core refuses an oversized message with a protocol error, from its first bytes.
	webSocket.SetReadLimit(maxDiscardedBytes)
	conn := tcp.GetAttachedConn(request.Context())
	conn.EnableBacklog(maxQueuedBytes)
	if conn.LimitUnsentBytes(maxUnsentBytes) != nil {
		return // The connection has closed.
	}
	client := &socket{
		handler: h, webSocket: webSocket, conn: conn, stream: stream,
		// permessage-deflate is the only extension of the library.
		hasCompression: writer.Header().Get("Sec-WebSocket-Extensions") != "",
	}
	client.ctx, client.abort = context.WithCancel(h.ctx)
	defer client.abort()
	// One registration for the connection is much cheaper than a context for each read and write.
	context.AfterFunc(client.ctx, func() { _ = webSocket.CloseNow() })

	var attached connection
	h.post(func() { attached = h.accept(client, openTime) })
	defer func() {
		// After a shutdown the owners must not count the clients as having closed their connections.
		if h.ctx.Err() == nil {
			h.post(func() { attached.HandleClose() })
		}
	}()
	// One message at a time is on the loop, so a fast sender only fills its own TCP window.
	unhandled := make(chan struct{}, 1)
	postMessage := func(message []byte) {
		select {
		case unhandled <- struct{}{}:
			h.post(func() {
				attached.HandleMessage(message)
				<-unhandled
			})
		case <-client.ctx.Done():
		}
	}
	if earlyJoin := protocol.DecodeEarlyJoin(request.Header.Get("Sec-WebSocket-Protocol")); earlyJoin != nil {
		postMessage(earlyJoin)
	}
	client.readMessages(postMessage)
}

// socket is a gateway.Socket. It has a writer only while its queue is not empty.
type socket struct {
	webSocket      *websocket.Conn
	conn           *tcp.Conn
	stream         *frameStream
	handler        *signallingHandler
	hasCompression bool
	ctx            context.Context
	// abort closes the connection without sending the queue.
	abort context.CancelFunc

	mutex       sync.Mutex
	queue       []queuedWrite
	queuedBytes int
	isWriting   bool
	isClosing   bool
}

// queuedWrite is a message, or a callback of RunWhenDrained.
type queuedWrite struct {
	message      []byte
	isFragmented bool
	handleDrain  func()
}

func (s *socket) readMessages(handle func(message []byte)) {
	for s.ctx.Err() == nil {
		_, reader, err := s.webSocket.Reader(context.Background())
		if err != nil {
			return
		}
		message, err := io.ReadAll(io.LimitReader(reader, protocol.MaxMessageBytes+1))
		if err != nil {
			return
		}
		handle(message)
		if len(message) <= protocol.MaxMessageBytes {
			continue
		}
		if _, err := io.Copy(io.Discard, reader); err != nil {
			return
		}
	}
}

// Send implements gateway.Socket.
func (s *socket) Send(message []byte) { s.enqueueMessage(queuedWrite{message: message}) }

// SendFragments implements gateway.Socket.
func (s *socket) SendFragments(message []byte) {
	s.enqueueMessage(queuedWrite{message: message, isFragmented: true})
}

func (s *socket) enqueueMessage(write queuedWrite) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isClosing:
	case s.queuedBytes > maxQueuedBytes:
		s.abort()
	default:
		s.queue = append(s.queue, write)
		s.queuedBytes += len(write.message)
		s.startWriter()
	}
}

// RunWhenDrained implements gateway.Socket.
func (s *socket) RunWhenDrained(callback func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosing {
		s.queue = append(s.queue, queuedWrite{handleDrain: callback})
		s.startWriter()
	}
}

// Close implements gateway.Socket.
func (s *socket) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosing = true
	time.AfterFunc(closeTimeout, s.abort)
	s.startWriter()
}

// startWriter needs the mutex.
func (s *socket) startWriter() {
	if !s.isWriting {
		s.handler.writers.addSocket(s)
	}
	s.isWriting = true
}

// writeQueue leaves the rest of the queue to a new goroutine if isPooled and a message needs compression.
func (s *socket) writeQueue(isPooled bool) {
	for {
		next, hasMessage, isClosing := s.dequeue()
		if !hasMessage {
			if isClosing {
				// Close waits for the client's reply. The reader observes the outcome.
				go func() { _ = s.webSocket.Close(websocket.StatusNormalClosure, "") }()
			}
			return
		}
		switch {
		case next.handleDrain != nil:
			s.conn.RunWhenDrained(func() { s.handler.post(next.handleDrain) })
		case next.isFragmented:
			go s.writeFragments(next.message)
			return
		case len(next.message) < minCompressedBytes:
			if !s.writeFrame(appendFrame(make([]byte, 0, maxHeaderBytes+len(next.message)), next.message, false)) {
				return
			}
		default:
			frame := s.handler.frames.getFrame(next.message, s.hasCompression)
			if isPooled && !frame.isEncoded.Load() {
				// Compression would delay the pool's other sockets.
				go func() {
					if s.writeFrame(frame.getBytes()) {
						s.writeQueue(false)
					}
				}()
				return
			}
			if !s.writeFrame(frame.getBytes()) {
				return
			}
		}
	}
}

// writeFragments continues with the rest of the queue. No other client gets the same fragments, so they bypass the cache.
func (s *socket) writeFragments(message []byte) {
	for _, text := range gateway.EncodeFragments(message) {
		if frame := (sharedFrame{message: text, isCompressed: s.hasCompression}); !s.writeFrame(frame.getBytes()) {
			return
		}
	}
	s.writeQueue(false)
}

// writeFrame aborts the connection if it fails.
func (s *socket) writeFrame(frame []byte) (isWritten bool) {
	_, err := s.stream.Write(frame)
	if err != nil {
		s.abort()
	}
	return err == nil
}

// dequeue returns the oldest message. If there is none, it ends the writer's turn.
func (s *socket) dequeue() (next queuedWrite, hasMessage, isClosing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		s.queue, s.isWriting = nil, false
		return queuedWrite{}, false, s.isClosing
	}
	next, s.queue = s.queue[0], s.queue[1:]
	s.queuedBytes -= len(next.message)
	return next, true, s.isClosing
}
