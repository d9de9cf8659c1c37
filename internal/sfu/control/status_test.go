package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestSignallingOnlyMemberNeedsNoProtection(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	bot := c.NewClient(room)
	bot.Join.IsSignallingOnly = true
	bot.Start()
	c.Loop.RunFor(2 * time.Second)
	owner, _ := c.GetRoles(room)
	if status, _ := owner.FindRoom(room); status.ParticipantCount != 3 || status.MediaCount != 2 || status.ProtectedCount != 2 {
		t.Errorf("expected 3 participants, 2 of them with media and protected, actual %+v", status)
	}
}
