package sim

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/report"
)

func TestBacklogOfMessagesOnSlowNodesCausesNoCascadeOfTakeovers(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "each new owner stalls until its standby takes the room over in turn",
		scenario: `duration: 33s, cluster: {sfu_nodes: 4, zones: 3, node_max_participants: 5, section_size: 2, node_cores: %s, machine: small-vm},
links: {narrow: {rtt: [20ms, 80ms], down: {rate: 700kbps}, up: {rate: 500kbps}}},
rooms: [{size: 6, cameras: 1, screen_shares: 1, links: narrow, join: {over: 1s}, without_fallback: 100%%,
signalling: {message_interval: [100ms, 300ms], message_bytes: 3000}}]`,
		control: "1", trigger: "0.1",
		check: func(t *testing.T, run *checker.Run) {
			checkRange(t, "needless takeovers", float64(report.Build(run, report.Driver{Name: "sim"}).Failover.NeedlessTakeovers), 0, 1)
		},
	})
}
