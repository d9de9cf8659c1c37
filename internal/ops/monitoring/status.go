// Package monitoring serves the health, readiness, metrics and status of one process.
package monitoring

import (
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
)

// Status is the body of GET /status. Of Store, Gateway and SFU, the one for Role is set.
type Status struct {
	Name    string
	Role    config.Role
	Zone    string
	Address string
	IsReady bool
	// IsStoreReachable means that a gateway or forwarding node has a store member with a quorum.
	IsStoreReachable bool
	// CertificateExpiry is that of the cluster certificate.
	CertificateExpiry time.Time
	// PublicCertificateExpiry is zero if the process has no certificate for clients.
	PublicCertificateExpiry time.Time `json:",omitzero"`
	// CPUTime is the user and kernel time of the process so far.
	CPUTime time.Duration
	// ResidentBytes is the resident set size, or 0 on a system without /proc.
	ResidentBytes int64
	Store         RoleStatus `json:",omitempty"`
	Gateway       RoleStatus `json:",omitempty"`
	SFU           RoleStatus `json:",omitempty"`
}

// RoleStatus is the part of a Status that only one role has.
type RoleStatus interface{ WriteMetrics(MetricWriter) }
