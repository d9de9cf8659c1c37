package load

import (
	"context"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

type serverAPI struct{}

func newServerAPI([]string, *protocol.Keyring) *serverAPI { return &serverAPI{} }

func (a *serverAPI) checkAccess(context.Context) error { return nil }

func (a *serverAPI) readFinalRosters(context.Context, []*scenario.Room, func() time.Duration) ([]checker.FinalRoster, error) {
	return nil, nil
}
