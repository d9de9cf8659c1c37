package load

import (
	"cmp"
	"runtime"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// checkLocalKeys refuses a scenario with a key that RunLocal cannot emulate.
func checkLocalKeys(s *scenario.Scenario) error {
	err := s.RefuseClusterKeys(
		"small-vm selects the CPU costs of sim, and load runs on this machine's cores; remove the key", "machine")
	if runtime.GOOS != "linux" {
		return cmp.Or(err, s.RefuseClusterKeys("load limits the CPU only on Linux; use sim, or remove the key", "node_cores"))
	}
	return err
}

// checkRemoteKeys refuses a scenario with a key that needs control of the servers or their network.
func checkRemoteKeys(s *scenario.Scenario, hasRegionNetworks bool) error {
	err := s.RefuseClusterKeys("cannot be emulated on an existing cluster; remove the key, or run without --url", "zone_rtt", "node_cores")
	if !hasRegionNetworks {
		return cmp.Or(s.RefuseClusterKeys("cannot be emulated on an existing cluster without --region-networks", "regions"), err)
	}
	return err
}
