// Package monitoring serves the health, readiness, metrics and status of one process.
package monitoring

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/cluster/store/member"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/outbox"
)

// Status is the body of GET /status. Of Store, Gateway and SFU, the one for Role is set.
type Status struct {
	Name    string
	Role    config.Role
	Zone    string
	Region  string `json:",omitempty"`
	Address string
	IsReady bool
	// IsStoreReachable means that a gateway or forwarding node has a store member with a quorum.
	IsStoreReachable bool
	// StoreWriteFailures are a forwarding node's.
	StoreWriteFailures etcdstore.WriteFailures `json:",omitzero"`
	// CertificateExpiry is the earliest of the cluster certificate, its authority and the certificate for an external etcd.
	CertificateExpiry time.Time
	// PublicCertificateExpiry is that of the certificate that clients see, if the process has one.
	PublicCertificateExpiry time.Time `json:",omitzero"`
	// CPUTime is the user and kernel time of the process so far.
	CPUTime time.Duration
	// ResidentBytes is the resident set size, or 0 on a system without /proc.
	ResidentBytes int64
	Store         *member.Status  `json:",omitempty"`
	Gateway       *gateway.Status `json:",omitempty"`
	SFU           *control.Status `json:",omitempty"`
	Webhooks      outbox.Counters `json:",omitzero"`
}

// describeWait names the wait that an operator may have to end, or is empty.
func (s Status) describeWait() string {
	if s.Gateway != nil && s.Gateway.StoreWait != "" {
		return s.Gateway.StoreWait
	}
	return s.getGenerationWait()
}

func (s Status) getGenerationWait() string {
	switch {
	case s.Gateway != nil:
		return s.Gateway.GenerationWait
	case s.SFU != nil:
		return s.SFU.GenerationWait
	default:
		return ""
	}
}
