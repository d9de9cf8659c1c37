package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/protocol"
)

const (
	// pollInterval adds to the time of a start. Each poll costs every node one message. A recorder polls its gateways in
	// turn, and each at least every maxPollInterval, since any of them may be cut off from the room's node.
	pollInterval, maxPollInterval = 250 * time.Millisecond, time.Second
	// pollTimeout lets a further poll meet protocol.RecorderJoinTimeout.
	pollTimeout = 2 * time.Second
	// failureDelay follows a recording that has failed on this machine, as on a full disk, and gives other recorders the
	// first turn. It is below protocol.RecorderJoinTimeout, so that a new start succeeds.
	failureDelay = 2 * time.Second
)

// Config configures a recorder.
type Config struct {
	// URLs are the base URLs of gateways.
	URLs            []string
	GetAdminToken   func() (string, error)
	OutputDirectory string
	// MaxRoomCount bounds the recordings that Serve makes at once.
	MaxRoomCount int
	Logger       *slog.Logger
}

func (c Config) callAPI(ctx context.Context, url string, result any, name string, values ...string) error {
	token, err := c.GetAdminToken()
	if err != nil {
		return err
	}
	return admin.Client{URL: url, Token: token}.Call(ctx, result, name, values...)
}

// pollResult is one gateway's list of the rooms that need a recorder.
type pollResult struct {
	url      string
	requests []protocol.RecordingRequest
	err      error
}

// pollGateways polls every gateway on its own until ctx ends, with about interval between two polls of any.
func (c Config) pollGateways(ctx context.Context, interval time.Duration) <-chan pollResult {
	results, period := make(chan pollResult), min(interval*time.Duration(len(c.URLs)), maxPollInterval)
	for index, url := range c.URLs {
		go func() {
			time.Sleep(period * time.Duration(index) / time.Duration(len(c.URLs)))
			for ticks := time.Tick(period); ; <-ticks {
				pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
				result := pollResult{url: url}
				if err := c.callAPI(pollContext, url, &result.requests, "recording-requests"); err != nil {
					result.err = fmt.Errorf("list the recording requests: %w", err)
				}
				cancel()
				select {
				case results <- result:
				case <-ctx.Done():
					return
				}
			}
		}()
	}
	return results
}

// isCredentialError reports whether no repetition of a request can succeed.
func isCredentialError(err error) bool {
	refusal, _ := errors.AsType[*protocol.Error](err)
	return refusal != nil && (refusal.Code == protocol.ErrorInvalidToken || refusal.Code == protocol.ErrorTokenExpired)
}

// recordRequest makes one recording. hasJoined is false if it has not begun.
func (c Config) recordRequest(ctx context.Context, request protocol.RecordingRequest) (hasJoined bool, err error) {
	r, err := startRecorder(ctx, c, request)
	if refusal, _ := errors.AsType[*protocol.Error](err); refusal != nil && refusal.Code == protocol.ErrorForbidden {
		// Another recorder was faster, or the start has ended.
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("start to record room %q: %w", request.Room, err)
	}
	path := r.session.directory.path
	c.Logger.Info("recording started", "room", request.Room, "directory", path)
	if err := r.run(ctx); err != nil {
		return true, fmt.Errorf("the recording of room %q in %s has ended early: %w", request.Room, path, err)
	}
	c.Logger.Info("recording complete", "room", request.Room, "directory", path, "reason", r.session.manifest.EndReason)
	return true, nil
}

func (c Config) check() error {
	if len(c.URLs) == 0 {
		return errors.New("no gateway URL is set")
	}
	if _, err := c.GetAdminToken(); err != nil {
		return err
	}
	directory, err := createDirectory(c.OutputDirectory, time.Now())
	if err != nil {
		return fmt.Errorf("the output directory is not writable: %w", err)
	}
	directory.discard()
	return nil
}

// Serve records each room in which a recording is started, until ctx ends or the admin token is refused.
// It returns once every recording has ended.
func Serve(ctx context.Context, config Config) error {
	if err := config.check(); err != nil {
		return err
	}
	config.Logger.Info("waiting for recordings to start", "outputDirectory", config.OutputDirectory)
	var recordings sync.WaitGroup
	defer recordings.Wait()
	pollContext, stopPolling := context.WithCancel(ctx)
	defer stopPolling()
	results, endings := config.pollGateways(pollContext, pollInterval), make(chan recordingEnd, config.MaxRoomCount)
	activeRooms, retryTimes, failingURLs, isFull := map[string]bool{}, map[string]time.Time{}, map[string]bool{}, false
	for {
		var result pollResult
		select {
		case <-ctx.Done():
			return nil
		case end := <-endings:
			delete(activeRooms, end.room)
			retryTimes[end.room], isFull = time.Now().Add(end.retryDelay), false
			continue
		case result = <-results:
		}
		if isCredentialError(result.err) {
			config.Logger.Error("no further recording can start", "error", result.err)
			return result.err
		}
		if result.err != nil && !failingURLs[result.url] && ctx.Err() == nil {
			config.Logger.Error("a gateway does not answer", "url", result.url, "error", result.err)
		}
		failingURLs[result.url] = result.err != nil
		maps.DeleteFunc(retryTimes, func(_ string, retryTime time.Time) bool { return time.Now().After(retryTime) })
		for _, request := range result.requests {
			switch _, isDelayed := retryTimes[request.Room]; {
			case activeRooms[request.Room] || isDelayed:
			case len(activeRooms) < config.MaxRoomCount:
				activeRooms[request.Room] = true
				recordings.Go(func() { endings <- config.serveRequest(ctx, request) })
			case !isFull:
				isFull = true
				config.Logger.Warn("a recording is left to other recorders", "room", request.Room, "maxRooms", config.MaxRoomCount)
			}
		}
	}
}

// recordingEnd says when this recorder may take room again.
type recordingEnd struct {
	room       string
	retryDelay time.Duration
}

func (c Config) serveRequest(ctx context.Context, request protocol.RecordingRequest) recordingEnd {
	if _, err := c.recordRequest(ctx, request); err != nil {
		c.Logger.Error("recording failed", "error", err)
		return recordingEnd{request.Room, failureDelay}
	}
	return recordingEnd{room: request.Room}
}

// RecordRoom starts a recording of room, and returns when this recorder's part has ended. The end of ctx stops the recording.
func RecordRoom(ctx context.Context, config Config, room string) error {
	if err := config.check(); err != nil {
		return err
	}
	pollContext, stopPolling := context.WithCancel(ctx)
	defer stopPolling()
	results, started := config.pollGateways(pollContext, pollInterval/5), make(chan error, 1)
	for isStarting, failingURLs := false, map[string]bool{}; ; {
		var result pollResult
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-started:
			return fmt.Errorf("start to record room %q: %w", room, cmp.Or(err, errors.New("another recorder records it")))
		case result = <-results:
		}
		// Once it has been sent, the start's own result reports a lasting failure.
		if result.err != nil && !isStarting {
			if failingURLs[result.url] = true; !slices.ContainsFunc(config.URLs, func(url string) bool { return !failingURLs[url] }) {
				return result.err
			}
		} else if !isStarting {
			isStarting = true
			go func() {
				started <- config.callAPI(ctx, result.url, &wire.Enforcement{}, string(protocol.ActionStartRecording), room)
			}()
		}
		if index := slices.IndexFunc(result.requests, func(request protocol.RecordingRequest) bool { return request.Room == room }); index >= 0 {
			if hasJoined, err := config.recordUntilStop(ctx, result.requests[index]); hasJoined || err != nil {
				return err
			}
		}
	}
}

// recordUntilStop is recordRequest, except that the end of ctx first stops the recording, which another recorder would continue.
func (c Config) recordUntilStop(ctx context.Context, request protocol.RecordingRequest) (hasJoined bool, err error) {
	recordingContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		defer cancel()
		for _, url := range c.URLs {
			stopContext, cancelStop := context.WithTimeout(recordingContext, pollTimeout)
			err := c.callAPI(stopContext, url, &wire.Enforcement{}, string(protocol.ActionStopRecording), request.Room)
			if cancelStop(); err == nil || recordingContext.Err() != nil {
				return
			}
			c.Logger.Warn("the recording may still be on", "room", request.Room, "error", err)
		}
	})()
	return c.recordRequest(recordingContext, request)
}
