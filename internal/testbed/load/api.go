package load

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// serverAPI reads rosters through the gateways of an existing cluster, in turn.
type serverAPI struct {
	urls    []string
	keyring *protocol.Keyring
	// failureCount selects the gateway, so that one that hangs delays only the reads in flight.
	failureCount atomic.Uint32
}

func newServerAPI(signallingURLs []string, keyring *protocol.Keyring) *serverAPI {
	api := &serverAPI{keyring: keyring}
	for _, url := range signallingURLs {
		if rest, isWebSocket := strings.CutPrefix(url, "ws"); isWebSocket {
			url = "http" + rest
		}
		api.urls = append(api.urls, strings.TrimSuffix(url, protocol.SignallingPath))
	}
	return api
}

func (a *serverAPI) readRoster(ctx context.Context, room string) (committed admin.Roster, err error) {
	ctx, cancel := context.WithTimeout(ctx, readAttemptTimeout)
	defer cancel()
	failureCount := a.failureCount.Load()
	client := admin.Client{URL: a.urls[int(failureCount)%len(a.urls)], Token: a.keyring.SignAdminToken("load", time.Now().Add(time.Minute))}
	err = client.Call(ctx, &committed, "members", room)
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal && refusal.Code == protocol.ErrorNotFound {
		return admin.Roster{}, nil
	}
	if err != nil {
		a.failureCount.CompareAndSwap(failureCount, failureCount+1)
	}
	return committed, err
}

// checkAccess refuses a wrong URL or key before the run.
func (a *serverAPI) checkAccess(ctx context.Context) (err error) {
	for range a.urls {
		_, readError := a.readRoster(ctx, "load")
		if readError == nil {
			return nil
		}
		err = errors.Join(err, readError)
	}
	return fmt.Errorf("no gateway accepts the token key: %w", err)
}

func (a *serverAPI) readFinalRosters(ctx context.Context, rooms []*scenario.Room, getElapsed func() time.Duration) ([]checker.FinalRoster, error) {
	return readRooms(ctx, rooms, func(room *scenario.Room) checker.FinalRoster {
		final := checker.FinalRoster{RoomIndex: room.Index, RequestAt: getElapsed()}
		committed, err := a.readRoster(ctx, room.Name)
		if err != nil {
			final.Error = err.Error()
		}
		final.ReplyAt, final.Version, final.Members, final.Changes = getElapsed(), committed.RosterVersion, committed.Members, committed.Changes
		return final
	})
}
