package load

import (
	"context"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/ops/config"
)

// operatorInterval spaces the operator's checks for a waiting generation.
const operatorInterval = time.Second

// runOperator calls endGenerationWait until ctx ends, for the nodes that the plan has stopped permanently.
func (c *localCluster) runOperator(ctx context.Context) {
	for _, process := range c.Processes {
		process.Configure("store.expects_data", "true")
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(operatorInterval):
			c.endGenerationWait(ctx, func(node *localProcess) bool { return node.isPermanentlyStopped.Load() })
		}
	}
}

// endGenerationWait does what an operator would, given which nodes have ended. The next call repeats a request that fails.
func (c *localCluster) endGenerationWait(ctx context.Context, hasEnded func(*localProcess) bool) {
	ctx, cancel := context.WithTimeout(ctx, readAttemptTimeout)
	defer cancel()
	client := admin.Client{Token: c.Keyring.SignAdminToken("load", time.Now().Add(time.Minute))}
	hasHiddenNode := false
	for _, child := range slices.Backward(c.Processes) {
		switch process := c.processes[child.Name]; {
		case child.Role == config.RoleGateway && !process.hasFault.Load():
			client.URL = child.URL
		case child.Role == config.RoleSFU && process.hasFault.Load() && !hasEnded(process):
			hasHiddenNode = true
		}
	}
	var status gateway.GenerationStatus
	if client.URL == "" || client.Call(ctx, &status, "generation") != nil {
		return
	}
	for _, missing := range status.MissingNodes {
		if hasEnded(c.processes[missing.Name]) {
			_ = client.Call(ctx, new([]gateway.NodeIdentity), "retire", missing.Address, "")
		}
	}
	if status.NeedsOperator && !hasHiddenNode {
		_ = client.Call(ctx, &status, "open-generation")
	}
}
