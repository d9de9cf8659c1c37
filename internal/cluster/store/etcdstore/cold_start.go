package etcdstore

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A cold start is a wait of the store during which no process runs that has used it before, as after a power loss of
// the whole cluster. No gateway knows a node then.

const (
	// survivorHeader marks the probes of a client that has reached the store since its own start.
	survivorHeader = "steadycall-survivor"
	// survivorTimeout spans several reconnections of a client.
	survivorTimeout = 3 * time.Second

	waitMessage      = "the store member is waiting; its log has the reason"
	coldStartMessage = "the store member is waiting after a cold start; its log has the reason"
)

var errColdStart = status.Error(codes.Unavailable, coldStartMessage)

// NewWaitHandler returns the HTTP/2 handler for the client port of a member that waits. It fails every gRPC request.
func NewWaitHandler() http.Handler {
	var survivorTime atomic.Pointer[time.Time]
	survivorTime.Store(new(time.Now()))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(survivorHeader) != "" {
			survivorTime.Store(new(time.Now()))
		}
		message := waitMessage
		if time.Since(*survivorTime.Load()) >= survivorTimeout {
			message = coldStartMessage
		}
		writer.Header().Set("Content-Type", "application/grpc")
		writer.Header().Set("Grpc-Status", strconv.Itoa(int(codes.Unavailable)))
		writer.Header().Set("Grpc-Message", message)
	})
}

// IsWaitingAfterColdStart reports whether a majority of the members have answered their latest probes with errColdStart.
// It is safe for concurrent use.
func (c *Client) IsWaitingAfterColdStart() bool {
	waitingCount := 0
	for _, member := range c.selector.endpoints {
		if member.reportsColdStart.Load() {
			waitingCount++
		}
	}
	return waitingCount > len(c.selector.endpoints)/2 && !c.selector.isSurvivor.Load()
}
