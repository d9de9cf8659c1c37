package member

import (
	"bytes"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
)

// recoveryCounter counts the log lines that start a recovery.
type recoveryCounter struct{ atomic.Int64 }

func (c *recoveryCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("continuing from the merged data")) {
		c.Add(1)
	}
	return len(line), nil
}

// A member opens its client port only when it votes, so a conflict there makes it exit just after each promotion.
func TestMemberThatExitsAfterItsPromotionDoesNotRepeatTheRecovery(t *testing.T) {
	t.Parallel()
	members, recoveries := newThreeMembers(t), &recoveryCounter{}
	listener, err := net.Listen("tcp", members[0].config.Address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	for _, member := range members {
		member.config.Logger = slog.New(slog.NewTextHandler(recoveries, nil))
		runWithRestarts(t, member)
	}
	// Each member may lead one recovery that fails.
	maxRecoveryCount := int64(len(members) + 1)
	waitUntil(t, "the two healthy members to be ready", func() bool {
		if count := recoveries.Load(); count > maxRecoveryCount {
			t.Fatalf("%d recoveries, expected at most %d", count, maxRecoveryCount)
		}
		return members[1].GetStatus().IsReady && members[2].GetStatus().IsReady
	})
}
