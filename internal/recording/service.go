package recording

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/protocol"
)

const (
	// pollInterval adds to the time of a start. Each poll costs every node one message.
	pollInterval = 250 * time.Millisecond
	// pollTimeout lets a poll of the next gateway meet protocol.RecorderJoinTimeout.
	pollTimeout = 2 * time.Second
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

// poller asks for the rooms that need a recorder, and changes its gateway after each failure.
type poller struct {
	Config

	urlIndex int
}

func (p *poller) callAPI(ctx context.Context, url string, result any, name string, values ...string) error {
	token, err := p.GetAdminToken()
	if err != nil {
		return err
	}
	return admin.Client{URL: url, Token: token}.Call(ctx, result, name, values...)
}

func (p *poller) listRequests(ctx context.Context) (requests []protocol.RecordingRequest, err error) {
	for range p.URLs {
		pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
		err = p.callAPI(pollContext, p.URLs[p.urlIndex], &requests, "recording-requests")
		if cancel(); err == nil {
			return requests, nil
		}
		p.urlIndex = (p.urlIndex + 1) % len(p.URLs)
	}
	return nil, fmt.Errorf("list the recording requests: %w", err)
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
	p, activeRooms, endedRooms := poller{Config: config}, map[string]bool{}, make(chan string, config.MaxRoomCount)
	for ticks, isFailing, isFull := time.Tick(pollInterval), false, false; ; {
		requests, err := p.listRequests(ctx)
		if isCredentialError(err) {
			config.Logger.Error("no further recording can start", "error", err)
			return err
		}
		if err != nil && !isFailing && ctx.Err() == nil {
			config.Logger.Error("no gateway answers", "error", err)
		}
		for isFailing = err != nil; len(endedRooms) > 0; isFull = false {
			delete(activeRooms, <-endedRooms)
		}
		for _, request := range requests {
			switch {
			case activeRooms[request.Room]:
			case len(activeRooms) < config.MaxRoomCount:
				activeRooms[request.Room] = true
				recordings.Go(func() {
					if _, err := config.recordRequest(ctx, request); err != nil {
						config.Logger.Error("recording failed", "error", err)
					}
					endedRooms <- request.Room
				})
			case !isFull:
				isFull = true
				config.Logger.Warn("a recording is left to other recorders", "room", request.Room, "maxRooms", config.MaxRoomCount)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

// RecordRoom starts a recording of room, and returns when it has ended.
func RecordRoom(ctx context.Context, config Config, room string) error {
	if err := config.check(); err != nil {
		return err
	}
	p := poller{Config: config}
	if _, err := p.listRequests(ctx); err != nil {
		return err
	}
	started := make(chan error, 1)
	go func(url string) {
		started <- p.callAPI(ctx, url, &wire.Enforcement{}, string(protocol.ActionStartRecording), room)
	}(p.URLs[p.urlIndex])
	for ticks := time.Tick(pollInterval / 5); ; {
		select {
		case err := <-started:
			if err == nil {
				err = errors.New("another recorder records it")
			}
			return fmt.Errorf("start to record room %q: %w", room, err)
		case <-ticks:
		}
		// The start's own result reports a lasting failure.
		requests, _ := p.listRequests(ctx)
		for _, request := range requests {
			if request.Room != room {
				continue
			}
			if hasJoined, err := config.recordRequest(ctx, request); hasJoined || err != nil {
				return err
			}
		}
	}
}
