package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// At this join interval, some open microphone has always connected too recently to have been heard.
func TestOverlappingJoinsOfSilentRoomCauseNoRejoin(t *testing.T) {
	const joinInterval = 30 * time.Millisecond
	for name, fault := range map[string]string{
		"new partition": "",
		"drain":         `{at: 1500ms, action: drain, target: "sfu:busiest"}`,
		"kill":          `{at: 1500ms, action: kill, target: "sfu:busiest"}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := buildPlan(t, fmt.Sprintf(`{duration: 6s, links: {good: %s}, rooms: [{size: 110, cameras: 0, links: good}], faults: [%s]}`, goodLink, fault))
			for index, participant := range plan.Participants {
				participant.JoinAt, participant.Speech = time.Duration(index)*joinInterval, nil
			}
			run, err := Run(t.Context(), plan, Options{})
			if err != nil {
				t.Fatal(err)
			}
			verdict := run.Check()
			for _, violation := range slices.Concat(verdict.Listed[:]...) {
				t.Error(violation)
			}
			for _, subject := range verdict.Subjects {
				// The new owner replaces a session that was in its handshake at the kill.
				if rejoins := subject.Record.Rejoins; len(rejoins) > 1 || len(rejoins) == 1 && (name != "kill" || rejoins[0].Cause != "server") {
					t.Errorf("%s: expected no rejoin request, actual %+v", subject.Identity, rejoins)
				}
			}
		})
	}
}
