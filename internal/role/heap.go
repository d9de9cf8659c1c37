package role

import "github.com/curvato/steadycall/internal/ops/config"

// collectorSettings trade memory for CPU time. A loaded forwarding node can collect
// often, because most of its heap is frame buffers without pointers.
var collectorSettings = map[config.Role]struct {
	percent        int
	minGrowthBytes uint64
}{
	config.RoleSFU:     {50, 32 << 20},
	config.RoleGateway: {100, 128 << 20},
	config.RoleStore:   {100, 256 << 20},
}
