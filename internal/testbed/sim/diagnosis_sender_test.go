package sim

import (
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/calls"
)

func TestViewersRecordNamesASenderWhoseUplinkReducesItsPicture(t *testing.T) {
	t.Parallel()
	const link = `{rtt: 40ms, down: {rate: 20Mbps}, up: {rate: 150kbps}}`
	for name, test := range map[string]struct{ cluster, faults string }{
		"one node":         {"{sfu_nodes: 1}", "[]"},
		"a brief takeover": {"{sfu_nodes: 3}", `[{at: 15s, action: kill, target: "sfu:busiest"}]`},
		"four sections":    {"{sfu_nodes: 4, section_size: 1}", "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, others := diagnoseRoom(t, link, test.cluster, test.faults, nil)
			for _, other := range others {
				if other.expectCause(t, calls.CauseSender, ""); !strings.Contains(strings.Join(other.Findings, " "), "smaller than requested") {
					t.Errorf("%s: expected a finding of smaller video, actual %q", other.identity, other.Findings)
				}
			}
		})
	}
}
