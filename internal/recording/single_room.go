package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/protocol"
)

const (
	// stateReadInterval is the time between two reads of the roster while the room needs no recorder.
	stateReadInterval = time.Second
	// emptyRoomTimeout is the time after which a room without a member ends its recording. It stores that only at its next join.
	emptyRoomTimeout = 15 * time.Second
)

// RecordRoom starts a recording of room, and returns when that has ended. After a fault it continues the recording in a
// new directory, and it returns the first error of any. The end of ctx stops the recording, and a stop that no
// gateway confirms is an error.
func RecordRoom(ctx context.Context, config Config, room string) error {
	if err := config.check(); err != nil {
		return err
	}
	part, failure := config.recordFirstPart(ctx, room)
	if part == nil {
		return failure
	}
	for err := failure; !part.isLast; {
		var retryTime time.Time
		if err != nil {
			config.Logger.Error("recording failed", "error", err)
			retryTime = time.Now().Add(failureDelay)
		}
		var request *protocol.RecordingRequest
		if request, err = config.waitForRequest(ctx, room, part.version, retryTime); request == nil {
			if ctx.Err() != nil {
				err = config.stopRecording(context.WithoutCancel(ctx), room)
			}
			return errors.Join(failure, err)
		}
		var next *recordingPart
		if next, err = config.recordUntilStop(ctx, *request); next != nil {
			part = next
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

func findRequest(requests []protocol.RecordingRequest, room string) *protocol.RecordingRequest {
	if index := slices.IndexFunc(requests, func(request protocol.RecordingRequest) bool { return request.Room == room }); index >= 0 {
		return &requests[index]
	}
	return nil
}

// recordFirstPart starts the recording. It returns nil and an error if this recorder has not joined.
func (c Config) recordFirstPart(ctx context.Context, room string) (*recordingPart, error) {
	pollContext, stopPolling := context.WithCancel(ctx)
	defer stopPolling()
	results, started := c.pollGateways(pollContext, pollInterval/5), make(chan error, 1)
	for isStarting, failingURLs := false, map[string]bool{}; ; {
		var result pollResult
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case err := <-started:
			return nil, fmt.Errorf("start to record room %q: %w", room, cmp.Or(err, errors.New("another recorder records it")))
		case result = <-results:
		}
		// Once it has been sent, the start's own result reports a lasting failure.
		if result.err != nil && !isStarting {
			if failingURLs[result.url] = true; !slices.ContainsFunc(c.URLs, func(url string) bool { return !failingURLs[url] }) {
				return nil, result.err
			}
		} else if !isStarting {
			isStarting = true
			go func() {
				started <- c.callAPI(ctx, result.url, &wire.Enforcement{}, string(protocol.ActionStartRecording), room)
			}()
		}
		if request := findRequest(result.requests, room); request != nil {
			if part, err := c.recordUntilStop(ctx, *request); part != nil || err != nil {
				return part, err
			}
		}
	}
}

// waitForRequest returns once the recording with version needs a recorder, from retryTime on. It returns nil if that
// recording or ctx has ended, or with an error if the admin token has expired.
func (c Config) waitForRequest(ctx context.Context, room string, version uint64, retryTime time.Time) (*protocol.RecordingRequest, error) {
	if ctx.Err() != nil {
		return nil, nil
	}
	c.Logger.Info("waiting to continue the recording", "room", room)
	pollContext, stopPolling := context.WithCancel(ctx)
	defer stopPolling()
	var readTime, emptyTime time.Time
	gateways := c.newGatewayErrors()
	gateways.wasAccepted = true
	for results := c.pollGateways(pollContext, pollInterval); ; {
		var result pollResult
		select {
		case <-ctx.Done():
			return nil, nil
		case result = <-results:
		}
		if err := gateways.addResult(result); err != nil {
			return nil, err
		}
		request := findRequest(result.requests, room)
		if result.err != nil || time.Now().Before(retryTime) || request == nil && time.Since(readTime) < stateReadInterval {
			continue
		}
		var roster admin.Roster
		readContext, cancel := context.WithTimeout(ctx, pollTimeout)
		err := c.callAPI(readContext, result.url, &roster, "members", room)
		cancel()
		readTime = time.Now()
		switch actualVersion := roster.RoomState.RecordingVersion; {
		case err != nil && getErrorCode(err) != protocol.ErrorNotFound:
			// The recording's state is unknown.
		case actualVersion == 0 || actualVersion != cmp.Or(version, actualVersion):
			return nil, nil
		case request != nil:
			return request, nil
		case len(roster.Members) > 0:
			emptyTime = time.Time{}
		case emptyTime.IsZero():
			emptyTime = readTime
		case readTime.Sub(emptyTime) >= emptyRoomTimeout:
			return nil, nil
		}
	}
}

// recordUntilStop is recordRequest, except that the end of ctx first stops the recording, which another recorder would continue.
func (c Config) recordUntilStop(ctx context.Context, request protocol.RecordingRequest) (*recordingPart, error) {
	recordingContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var isStopped atomic.Bool
	defer context.AfterFunc(ctx, func() {
		isStopped.Store(c.stopRecording(recordingContext, request.Room) == nil)
		cancel()
	})()
	part, err := c.recordRequest(recordingContext, request)
	if part != nil && isStopped.Load() {
		part.isLast = true
	}
	return part, err
}

// stopRecording returns nil once a gateway has confirmed that the stop is stored, or that the room is empty.
func (c Config) stopRecording(ctx context.Context, room string) (err error) {
	for _, url := range c.URLs {
		stopContext, cancel := context.WithTimeout(ctx, pollTimeout)
		err = c.callAPI(stopContext, url, &wire.Enforcement{}, string(protocol.ActionStopRecording), room)
		cancel()
		if err == nil || getErrorCode(err) == protocol.ErrorNotFound {
			return nil
		}
	}
	return fmt.Errorf("the stop is unconfirmed, so the recording of room %q may still be on; run 'steadycall admin stop-recording': %w", room, err)
}
