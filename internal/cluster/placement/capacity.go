package placement

import (
	"fmt"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/protocol"
)

const (
	// DefaultParticipantsPerWorker bounds a surge that outruns the CPU measurement.
	// It counts inherited participants too. It is maxUtilization of the 530 with cameras that a core carries (docs/results.md); raise the limit for calls without.
	DefaultParticipantsPerWorker = 450
	// DefaultRoomSize is what a new room reserves without a hint: the mean size of a meeting.
	DefaultRoomSize = 6
	// maxUtilization is the share of CPU or egress that admission plans to fill,
	// inherited rooms included. The rest absorbs keyframes and noise.
	maxUtilization = 0.85
	// minMeasuredUtilization is the share below which fixed costs make a projection meaningless.
	minMeasuredUtilization = 0.3
	// minEgressShare is the egress for each participant down to which an existing
	// room may grow. It trades everyone's quality against refusing a room's late members.
	minEgressShare = 500 * bwe.Kbps
	// expectedEgress is assumed for a participant whose egress has not been measured yet: that of a meeting with cameras.
	// A higher value refuses more of a surge of audio calls, and a lower one admits too much of a surge of video calls.
	expectedEgress = 2 * bwe.Mbps
	// minSurgeCount keeps that assumption from refusing a few calls on a node with a low egress limit.
	minSurgeCount = 32
	// retryAfterMillis spaces the retries of a refused join.
	retryAfterMillis = 3000
)

// Resources are a node's limits and its measured use of them.
type Resources struct {
	MaxParticipants int
	// ActiveCount is the number of participants that caused the measured use.
	ActiveCount int
	// UnmeasuredCount is the number of participants that were admitted or reserved too recently for Egress to show them.
	UnmeasuredCount int
	// CPUUtilization is the workers' mean busy share, plus what their shedding saves.
	CPUUtilization float64
	// EgressLimit is 0 if there is none.
	Egress, EgressLimit bwe.Bitrate
}

// Capacity is a number of participants and the resource that sets it.
type Capacity struct {
	Count    int
	Resource string
}

// GetRoomCapacity returns the capacity against which new rooms are admitted.
func (r Resources) GetRoomCapacity() Capacity {
	capacity := r.GetMemberCapacity()
	if r.EgressLimit > 0 {
		capacity = capacity.limitByUtilization(r.ActiveCount, float64(r.Egress)/float64(r.EgressLimit), "egress")
	}
	if r.EgressLimit > 0 && r.UnmeasuredCount > minSurgeCount {
		forecast := r.Egress + bwe.Bitrate(r.UnmeasuredCount)*expectedEgress
		capacity = capacity.limitByUtilization(r.ActiveCount+r.UnmeasuredCount, float64(forecast)/float64(r.EgressLimit), "egress")
	}
	return capacity
}

// GetMemberCapacity returns the capacity against which members of existing rooms are admitted.
func (r Resources) GetMemberCapacity() Capacity {
	capacity := Capacity{r.MaxParticipants, "participant limit"}
	if count := int(r.EgressLimit / minEgressShare); r.EgressLimit > 0 && count < capacity.Count {
		capacity = Capacity{count, "egress"}
	}
	return capacity.limitByUtilization(r.ActiveCount, r.CPUUtilization, "CPU")
}

// limitByUtilization lowers c to the count at which resource reaches maxUtilization, if participantCount participants cause utilization.
func (c Capacity) limitByUtilization(participantCount int, utilization float64, resource string) Capacity {
	if utilization < minMeasuredUtilization || participantCount == 0 {
		return c
	}
	if count := int(float64(participantCount) * maxUtilization / utilization); count < c.Count {
		return Capacity{count, resource}
	}
	return c
}

// GetExpectedSize returns the participants that a new room reserves. A sizeHint
// above capacity reserves half of it, so that an exaggerated one is not refused by every node.
func GetExpectedSize(sizeHint, capacity int) int {
	if sizeHint > 0 && sizeHint <= capacity {
		return sizeHint
	}
	if sizeHint == 0 {
		sizeHint = DefaultRoomSize
	}
	return max(1, min(sizeHint, capacity/2))
}

// Admit returns nil if count more participants fit beside load, and otherwise the refusal.
func (c Capacity) Admit(load wire.Load, count int) *protocol.Error {
	if load.ReservedCount+load.InheritedCount+count <= c.Count {
		return nil
	}
	return &protocol.Error{
		Code: protocol.ErrorNoCapacity, IsFatal: true, RetryAfterMillis: retryAfterMillis,
		Message: fmt.Sprintf("the node's %s allows %d participants; %d are present or expected, and %d more are reserved for failover",
			c.Resource, c.Count, load.ReservedCount, load.InheritedCount),
	}
}
