package process

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRoomThatSpansNodesSurvivesACrash(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sections.yaml")
	requireNoError(t, os.WriteFile(path, []byte(`
duration: 12s
cluster: {sfu_nodes: 3, section_size: 2}
links: {good: {rtt: 20ms, down: {rate: 3Mbps}, up: {rate: 1Mbps}}}
rooms: [{name: spread, size: 6, cameras: 3, links: {good: 1}, join: {over: 2s}, signalling: {message_interval: 500ms}}]
faults: [{at: 7s, action: kill, target: "sfu:busiest"}]
`), 0o600))
	result := runReportCommand(t, "load", path)
	// On a machine that pauses, every peer can be degraded, and then no section opens.
	if affected := result.Failover.Affected; affected == 0 || affected == result.Participants && !result.Generator.HasFallenBehind {
		t.Errorf("%d of %d receivers are affected, expected only some", affected, result.Participants)
	}
}
