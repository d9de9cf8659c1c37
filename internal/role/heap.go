package role

import "github.com/curvato/steadycall/internal/ops/config"

// collectorSettings trade memory for CPU time. On a loaded forwarding node each collection
// also delays packets for a few hundred milliseconds (journal/media-cost.md).
var collectorSettings = map[config.Role]struct {
	percent        int
	minGrowthBytes uint64
}{
	config.RoleSFU:     {100, 64 << 20},
	config.RoleGateway: {100, 128 << 20},
	config.RoleStore:   {100, 256 << 20},
}
