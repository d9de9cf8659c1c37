package server

import (
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/ops/monitoring"
)

// gatewayMetrics implements monitoring.RoleStatus.
type gatewayMetrics gateway.Status

func (status gatewayMetrics) WriteMetrics(w monitoring.MetricWriter) {
	w.WriteMetric("gateway_connections", "Open signalling connections.", float64(status.ConnectionCount))
	w.WriteMetric("gateway_nodes", "Forwarding nodes that answer.", float64(status.NodeCount))
	for code, count := range status.ErrorCounts {
		w.CloneWithLabel("code", string(code)).WriteMetric("gateway_errors_total",
			"Errors that the gateway has sent to clients, by code.",
			float64(count))
	}
}
