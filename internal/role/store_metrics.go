package role

import (
	"github.com/curvato/steadycall/internal/cluster/store/member"
	"github.com/curvato/steadycall/internal/ops/monitoring"
)

// storeMetrics implements monitoring.RoleStatus.
type storeMetrics member.Status

func (status storeMetrics) WriteMetrics(w monitoring.MetricWriter) {
	w.WriteFlag("store_leader", "Whether this member leads.", status.IsLeader)
	w.WriteMetric("store_voters", "Voting members, as this member knows them.", float64(status.VoterCount))
	w.WriteMetric("store_database_bytes", "Size of the database file.", float64(status.DatabaseBytes))
}
