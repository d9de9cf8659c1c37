package member

import (
	"cmp"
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

const (
	// transferTimeout allows for a database of several gigabytes from a distant zone.
	transferTimeout = 5 * time.Minute
	recordsPerChunk = 1000
)

// findPublishedDisk returns nil, and answers the request, unless the member waits under the request's WaitID.
func (m *Member) findPublishedDisk(writer http.ResponseWriter, request *http.Request) *recovery.Disk {
	state := m.getState()
	if state.WaitID != request.PathValue("waitID") {
		http.NotFound(writer, request)
		return nil
	}
	return state.disk
}

// serveDisk ends the survivorProof before it compares the WaitID, since the requester may recover the store. A survivor
// does the same in the opposite order, so at most one of the two succeeds.
func (m *Member) serveDisk(writer http.ResponseWriter, request *http.Request) {
	m.survivorProof.Store(nil)
	if published := m.findPublishedDisk(writer, request); published != nil {
		_ = gob.NewEncoder(writer).Encode(published)
	}
}

func (m *Member) serveContent(writer http.ResponseWriter, request *http.Request) {
	published, name := m.findPublishedDisk(writer, request), request.PathValue("name")
	if published != nil && slices.ContainsFunc(published.Logs, func(log recovery.Log) bool { return log.Name == name }) {
		_ = encodeContent(gob.NewEncoder(writer), m.readContent(name))
	}
}

// encodeContent sends the records apart, in chunks up to an empty one, because gob holds a whole message in memory at both ends.
func encodeContent(encoder *gob.Encoder, content recovery.Content) error {
	var records []recovery.Record
	if content.Database != nil {
		records, content.Database.Records = content.Database.Records, nil
	}
	err := encoder.Encode(content)
	for chunk := range slices.Chunk(records, recordsPerChunk) {
		err = cmp.Or(err, encoder.Encode(chunk))
	}
	return cmp.Or(err, encoder.Encode([]recovery.Record{}))
}

func decodeContent(decoder *gob.Decoder, content *recovery.Content) error {
	if err := decoder.Decode(content); err != nil {
		return err
	}
	for {
		var chunk []recovery.Record
		if err := decoder.Decode(&chunk); err != nil || len(chunk) == 0 {
			return err
		}
		content.Database.Records = append(content.Database.Records, chunk...)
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
func (m *Member) fetchValue(ctx context.Context, state peerState, path string, decode func(*gob.Decoder) error) error {
	return m.fetchPath(ctx, state.Address, "/"+state.WaitID+path, func(body io.Reader) error { return decode(gob.NewDecoder(body)) })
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
			group.Go(func() error {
				return m.fetchValue(ctx, state, diskPath, func(decoder *gob.Decoder) error { return decoder.Decode(&disks[index]) })
			})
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
			return m.fetchValue(ctx, findState(states, log.Address), contentPath+log.Name, func(decoder *gob.Decoder) error {
				return decodeContent(decoder, &contents[index])
			})
		})
	}
	if err := group.Wait(); err != nil {
		return recovery.Content{}, err
	}
	return recovery.Merge(plan, contents)
}
