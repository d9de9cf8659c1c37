package member

import (
	"context"
	"encoding/gob"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

// The paths at which a waiting member serves its disk. Each starts with its WaitID, so no reply is from another period.
const (
	diskPath    = "/disk"
	contentPath = "/generations/"
)

// transferTimeout allows for a database of several gigabytes from a distant zone.
const transferTimeout = 5 * time.Minute

// findPublishedDisk returns nil, and answers the request, unless the member waits under the request's WaitID.
func (m *Member) findPublishedDisk(writer http.ResponseWriter, request *http.Request) *recovery.Disk {
	state := m.getState()
	if state.WaitID != request.PathValue("waitID") {
		http.NotFound(writer, request)
		return nil
	}
	return state.disk
}

func (m *Member) serveDisk(writer http.ResponseWriter, request *http.Request) {
	if published := m.findPublishedDisk(writer, request); published != nil {
		_ = gob.NewEncoder(writer).Encode(published)
	}
}

func (m *Member) serveContent(writer http.ResponseWriter, request *http.Request) {
	published, name := m.findPublishedDisk(writer, request), request.PathValue("name")
	if published != nil && slices.ContainsFunc(published.Logs, func(log recovery.Log) bool { return log.Name == name }) {
		_ = gob.NewEncoder(writer).Encode(m.readContent(name))
	}
}

func (m *Member) readContent(name string) recovery.Content {
	content := recovery.ReadContent(filepath.Join(m.config.DataDirectory, name))
	if content.Damage != "" {
		m.config.Logger.Error("store.data_directory has damaged data, which the recovery does not use", "error", content.Damage)
	}
	return content
}

// fetchValue decodes what the waiting member with state serves at path.
func (m *Member) fetchValue(ctx context.Context, state peerState, path string, value any) error {
	return m.fetchPath(ctx, state.Address, "/"+state.WaitID+path, func(body io.Reader) error { return gob.NewDecoder(body).Decode(value) })
}

// fetchDisks returns the disk of each of states.
func (m *Member) fetchDisks(ctx context.Context, states []peerState) ([]recovery.Disk, error) {
	ctx, cancel := context.WithTimeout(ctx, 4*stateRequestTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	disks := make([]recovery.Disk, len(states))
	for index, state := range states {
		if state.disk != nil {
			disks[index] = *state.disk
		} else {
			group.Go(func() error { return m.fetchValue(ctx, state, diskPath, &disks[index]) })
		}
	}
	return disks, group.Wait()
}

// mergeSources reads the sources of plan from the members with states, and merges them.
func (m *Member) mergeSources(ctx context.Context, plan recovery.Plan, states []peerState) (recovery.Content, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	contents := make([]recovery.Content, len(plan.Sources))
	for index, log := range plan.Sources {
		group.Go(func() error {
			if log.Address == m.config.Address {
				contents[index] = m.readContent(log.Name)
				return nil
			}
			return m.fetchValue(ctx, findState(states, log.Address), contentPath+log.Name, &contents[index])
		})
	}
	if err := group.Wait(); err != nil {
		return recovery.Content{}, err
	}
	return recovery.Merge(plan, contents)
}
