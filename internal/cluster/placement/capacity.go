package placement

import (
	"fmt"
	"math"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/protocol"
)

const (
	// DefaultParticipantsPerWorker is maxUtilization of the 530 with cameras that a core carries on clean links
	// (docs/results.md). It counts inherited participants too. Raise the limit for calls without cameras.
	DefaultParticipantsPerWorker = 450
	// UnmeasuredParticipantsPerWorker is what a core of a busy host carries with cameras and mixed links. With the default
	// limit, a node takes further rooms only as far as its measured CPU use shows that they fit.
	// See journal/bugs/default-admission-limit.md.
	UnmeasuredParticipantsPerWorker = 220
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
	// MaxUnmeasuredParticipants is the part of MaxParticipants that is admitted to calls with video before its cost is known.
	MaxParticipants, MaxUnmeasuredParticipants int
	// AudioOnlyShare is the share of the participants whose rooms have had no video.
	AudioOnlyShare float64
	// ActiveCount is the number of participants that caused the measured use.
	ActiveCount int
	// UnmeasuredCount is the number of participants that were admitted or reserved too recently for Egress to show them.
	UnmeasuredCount int
	// EstablishedCount is the number that were admitted or reserved early enough for CPUUtilization to show their full cost.
	EstablishedCount int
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

// GetSurgeCapacity returns the capacity that the established participants have proved, if they cause all CPU use.
// Newcomers cost less at first, so a surge inflates GetRoomCapacity. It is at least the limit for the present mix of calls.
func (r Resources) GetSurgeCapacity() Capacity {
	capacity := Capacity{r.MaxParticipants, "CPU, until it has been measured with the latest joins,"}
	if maxCount := float64(r.EstablishedCount) * maxUtilization; maxCount < float64(capacity.Count)*r.CPUUtilization {
		meanCost := r.AudioOnlyShare/float64(r.MaxParticipants) + (1-r.AudioOnlyShare)/float64(r.MaxUnmeasuredParticipants)
		capacity.Count = max(int(maxCount/r.CPUUtilization), int(math.Round(1/meanCost)))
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

// IsFull reports whether a node with load refuses a new room without a size hint.
func IsFull(load wire.Load) bool {
	return load.GetAdmissibleCount() < GetExpectedSize(0, load.Capacity)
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
