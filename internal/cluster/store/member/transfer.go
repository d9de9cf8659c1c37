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

const (
	contentPath = "/generations/"
	// transferTimeout allows for a database of several hundred megabytes from a distant zone.
	transferTimeout = 5 * time.Minute
)

// readContent returns the undamaged part of a generation. runIdentity has logged any damage.
func (m *Member) readContent(name string) recovery.Content {
	content, _ := recovery.ReadContent(filepath.Join(m.config.DataDirectory, name))
	content.Address = m.config.Address
	return content
}

// serveContent sends one of the generations that the waiting member has published.
func (m *Member) serveContent(writer http.ResponseWriter, request *http.Request) {
	published, name := m.getState().Disk, request.PathValue("name")
	if published == nil || !slices.ContainsFunc(published.Logs, func(log recovery.Log) bool { return log.Name == name }) {
		http.NotFound(writer, request)
		return
	}
	_ = gob.NewEncoder(writer).Encode(m.readContent(name))
}

// mergeSources reads the sources of plan from their members and merges them.
func (m *Member) mergeSources(ctx context.Context, plan recovery.Plan) (recovery.Content, error) {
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
			return m.fetchPath(ctx, log.Address, contentPath+log.Name, func(body io.Reader) error {
				return gob.NewDecoder(body).Decode(&contents[index])
			})
		})
	}
	err := group.Wait()
	if err != nil {
		return recovery.Content{}, err
	}
	return recovery.Merge(contents, plan.History)
}
