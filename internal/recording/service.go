package recording

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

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

// recordingPart is the outcome of one join, which writes one directory.
type recordingPart struct {
	// version is protocol.RoomState.RecordingVersion.
	version uint64
	// isLast means that the recording has ended with this part.
	isLast bool
}

// recordRequest writes one directory. It returns nil if it has not joined.
func (c Config) recordRequest(ctx context.Context, request protocol.RecordingRequest) (*recordingPart, error) {
	r, err := startRecorder(ctx, c, request)
	if getErrorCode(err) == protocol.ErrorForbidden {
		// Another recorder was faster, or the start has ended.
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("start to record room %q: %w", request.Room, err)
	}
	path := r.session.directory.path
	c.Logger.Info("recording started", "room", request.Room, "directory", path)
	err = r.run(ctx)
	part := &recordingPart{version: r.session.manifest.RecordingVersion, isLast: r.isStopped}
	if err != nil {
		return part, fmt.Errorf("the recording of room %q in %s has ended early: %w", request.Room, path, err)
	}
	c.Logger.Info("recording complete", "room", request.Room, "directory", path, "reason", r.session.manifest.EndReason)
	return part, nil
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

// Serve records each room in which a recording is started, until ctx ends or every gateway refuses the admin token for good.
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
	activeRooms, retryTimes, gateways, isFull := map[string]bool{}, map[string]time.Time{}, config.newGatewayErrors(), false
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
		if ctx.Err() != nil {
			return nil
		}
		if err := gateways.addResult(result); err != nil {
			config.Logger.Error("no further recording can start", "error", err)
			return err
		}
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
