package moderation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestLeaveSaysWhetherItsEndHasRevokedTheTokens(t *testing.T) {
	for _, revokesTokens := range []bool{false, true} {
		t.Run(fmt.Sprint(revokesTokens), func(t *testing.T) {
			runInBothLayouts(t, func(t *testing.T, m *meeting) {
				offline := m.guests[1]
				offline.IsOffline = true
				m.endByAPI(revokesTokens)
				offline.IsOffline = false
				for _, c := range []*client{m.host, m.guests[0], offline} {
					m.WaitUntil(15*time.Second, "the client has left", func() bool { return c.HasLeft })
					checkEqual(t, "RevokesTokens", revokesTokens,
						slices.ContainsFunc(c.Changes, func(change protocol.RosterChange) bool { return change.RevokesTokens }) ||
							slices.ContainsFunc(c.Errors, func(refusal protocol.Error) bool { return refusal.RevokesTokens }))
				}
			})
		})
	}
}
