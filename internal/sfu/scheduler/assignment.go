package scheduler

import (
	"cmp"
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

// A worker is lightly loaded below lightSessionCount and lightCPUDemand. Higher values save a little
// more CPU, and leave less of its core for rooms that outgrow plannedRoomSize without a size hint.
const (
	minUsedWorkers    = 4
	lightSessionCount = 128
	lightCPUDemand    = 0.3
	plannedRoomSize   = 8
)

// A worker sheds video from saturatedCPUDemand on. While the workers' mean is over maxBalancedCPUDemand, the node
// as a whole lacks capacity, and moves rooms for that.
const saturatedCPUDemand, maxBalancedCPUDemand = 0.92, 0.75

// assignedRoom is one RoomKey that is open on some of the node's workers.
type assignedRoom struct {
	key       mediaplane.RoomKey
	isStandby bool
	// partitions is in opening order, and only grows.
	partitions []*partition
	// partitionsByMember keeps a member's sessions on one worker, which knows the client's address.
	partitionsByMember map[protocol.MemberID]*partition
	// expectedCount is the size that a new room is expected to reach, or 0.
	expectedCount int
	// sections is nil unless the room spans nodes.
	sections *mediaplane.SetSections
}

// partition is the sessions of a room on one worker.
type partition struct {
	workerIndex  int
	sessionCount int
}

// workerLoad is what has been assigned to one worker, and its measured result.
type workerLoad struct {
	// ownedCount includes expected sessions.
	ownedCount, standbyCount int
	ownedRoomCount           int
	// cpuDemand is the utilization that full quality would need.
	utilization, cpuDemand float64
}

// getScore ranks a worker for a new session; the lowest wins. The counts follow
// a surge at once, and the CPU demand corrects for calls of unequal cost. Owned
// sessions are balanced by themselves, and standby sessions as after a takeover.
func (l *workerLoad) getScore(isStandby bool) float64 {
	const idleStandbyWeight = 0.05
	standbyWeight := idleStandbyWeight
	if isStandby {
		standbyWeight = 1
	}
	return (float64(l.ownedCount)+standbyWeight*float64(l.standbyCount))/placement.DefaultParticipantsPerWorker + l.cpuDemand
}

// SendCommand sends a command to the workers that hold its room or session, and assigns those that are new.
func (p *Pool) SendCommand(command mediaplane.Command) {
	switch command := command.(type) {
	case mediaplane.OpenRoom:
		t := &assignedRoom{key: command.Room, isStandby: command.IsStandby, partitionsByMember: map[protocol.MemberID]*partition{}}
		p.rooms[t.key.Name] = append(p.rooms[t.key.Name], t)
		p.updateRoom(t.key, func(t *assignedRoom) { p.addPartition(t, p.chooseFirstWorker(t)) })
	case mediaplane.PromoteRoom:
		p.updateRoom(command.Room, func(t *assignedRoom) { t.isStandby = false })
		p.sendToPartitions(command.Room, command)
	case mediaplane.SetProof:
		p.sendToPartitions(command.Room, command)
	case mediaplane.SetSections:
		if t := p.findRoom(command.Room); t != nil {
			t.sections = &command
		}
		p.sendToPartitions(command.Room, command)
	case mediaplane.StopVideo:
		p.sendToPartitions(command.Room, command)
	case mediaplane.CheckClients:
		p.sendToPartitions(command.Room, command)
	case mediaplane.CloseRoom:
		p.sendToPartitions(command.Room, command)
		p.removeRoom(command.Room)
	case mediaplane.PutSession:
		p.updateRoom(command.Key.Room, func(t *assignedRoom) { p.assignMember(t, command.Key.MemberID) })
		p.sendToMember(command.Key, command)
	case mediaplane.RemoveSession:
		p.sendToMember(command.Key, command)
		p.updateRoom(command.Key.Room, func(t *assignedRoom) { t.removeMember(command.Key.MemberID) })
	case mediaplane.MeasurePath:
		p.sendToMember(command.Key, command)
	case mediaplane.StrayAudio:
		p.sendToMember(command.Key, command)
	case mediaplane.QueryStats:
		p.sendToMember(command.Key, command)
	}
}

// SetExpectedCount reserves a worker for the members that a new room still expects.
func (p *Pool) SetExpectedCount(key mediaplane.RoomKey, expectedCount int) {
	if t := p.findRoom(key); t != nil && t.expectedCount != expectedCount {
		p.updateRoom(key, func(t *assignedRoom) { t.expectedCount = expectedCount })
	}
}

// ListRoomsOfSaturatedWorker returns the owned rooms that run only on the busiest worker, largest first, if that is
// saturated while others are not. It omits a room with over half of the worker's sessions, which would saturate the next.
func (p *Pool) ListRoomsOfSaturatedWorker() (names []string) {
	busiest := slices.MaxFunc(p.loads, func(a, b workerLoad) int { return cmp.Compare(a.cpuDemand, b.cpuDemand) })
	if busiest.cpuDemand < saturatedCPUDemand || p.usage.CPUDemand > maxBalancedCPUDemand {
		return nil
	}
	workerIndex, sessionCounts := slices.Index(p.loads, busiest), map[string]int{}
	for name, terms := range p.rooms {
		for _, t := range terms {
			if count := len(t.partitionsByMember); !t.isStandby && len(t.partitions) == 1 && t.partitions[0].workerIndex == workerIndex &&
				count > 0 && 2*count <= busiest.ownedCount {
				sessionCounts[name] = count
			}
		}
	}
	return slices.SortedFunc(maps.Keys(sessionCounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(sessionCounts[b], sessionCounts[a]), cmp.Compare(a, b))
	})
}

func (p *Pool) findRoom(key mediaplane.RoomKey) *assignedRoom {
	for _, t := range p.rooms[key.Name] {
		if t.key == key {
			return t
		}
	}
	return nil
}

// updateRoom applies update to an open room, and keeps the workers' counts in step.
func (p *Pool) updateRoom(key mediaplane.RoomKey, update func(*assignedRoom)) {
	if t := p.findRoom(key); t != nil {
		previous := t.listCounts()
		update(t)
		p.addCounts(previous, -1)
		p.addCounts(t.listCounts(), 1)
	}
}

type partitionCount struct {
	workerIndex, count int
	isStandby          bool
}

// listCounts returns the room's part of its workers' counts. Expected members
// count only up to the size at which they would go to another worker.
func (t *assignedRoom) listCounts() []partitionCount {
	counts := make([]partitionCount, len(t.partitions))
	for index, part := range t.partitions {
		counts[index] = partitionCount{part.workerIndex, max(part.sessionCount, min(t.expectedCount, mediaplane.PartitionSize)), t.isStandby}
	}
	return counts
}

func (p *Pool) addCounts(counts []partitionCount, sign int) {
	for _, added := range counts {
		if load := &p.loads[added.workerIndex]; added.isStandby {
			load.standbyCount += sign * added.count
		} else {
			load.ownedCount += sign * added.count
			load.ownedRoomCount += sign
		}
	}
}

func (p *Pool) removeRoom(key mediaplane.RoomKey) {
	p.updateRoom(key, func(t *assignedRoom) { t.partitions = nil })
	if p.rooms[key.Name] = slices.DeleteFunc(p.rooms[key.Name], func(t *assignedRoom) bool { return t.key == key }); len(p.rooms[key.Name]) == 0 {
		delete(p.rooms, key.Name)
	}
}

func (p *Pool) assignMember(t *assignedRoom, id protocol.MemberID) {
	if t.partitionsByMember[id] != nil {
		return
	}
	workerIndex := p.chooseWorker(t, id)
	index := slices.Index(t.listWorkers(), workerIndex)
	if index < 0 {
		index = len(t.partitions)
		p.addPartition(t, workerIndex)
	}
	t.partitionsByMember[id] = t.partitions[index]
	t.partitions[index].sessionCount++
}

// chooseFirstWorker keeps owned rooms on the first few workers while those are lightly loaded,
// since a packet costs more in a small batch. Standbys spread, so that a takeover has every core.
func (p *Pool) chooseFirstWorker(t *assignedRoom) int {
	eligible := p.config.Workers.ListEligible(t.key.Name)
	for count := minUsedWorkers; count < len(eligible) && !t.isStandby; count++ {
		index := p.findLeastLoaded(t, eligible[:count])
		if load := &p.loads[index]; max(load.ownedCount, load.ownedRoomCount*plannedRoomSize) < lightSessionCount && load.cpuDemand < lightCPUDemand {
			return index
		}
	}
	return p.findLeastLoaded(t, eligible)
}

// chooseWorker lets a room take one more worker for each mediaplane.PartitionSize sessions.
func (p *Pool) chooseWorker(t *assignedRoom, id protocol.MemberID) int {
	// Overlapping terms of a room share ICE credentials and the client's address, so one worker must tell them apart.
	for _, other := range p.rooms[t.key.Name] {
		if part := other.partitionsByMember[id]; part != nil {
			return part.workerIndex
		}
	}
	candidates := t.listWorkers()
	if len(t.partitionsByMember) >= len(candidates)*mediaplane.PartitionSize {
		candidates = append(candidates, p.config.Workers.ListEligible(t.key.Name)...)
	}
	return p.findLeastLoaded(t, candidates)
}

// findLeastLoaded returns the first of the workers with the lowest score.
func (p *Pool) findLeastLoaded(t *assignedRoom, workerIndexes []int) int {
	best := workerIndexes[0]
	for _, index := range workerIndexes[1:] {
		if p.loads[index].getScore(t.isStandby) < p.loads[best].getScore(t.isStandby) {
			best = index
		}
	}
	return best
}

func (p *Pool) addPartition(t *assignedRoom, workerIndex int) {
	t.partitions = append(t.partitions, &partition{workerIndex: workerIndex})
	p.config.Workers.Send(workerIndex, mediaplane.OpenRoom{Room: t.key, IsStandby: t.isStandby})
	if len(t.partitions) > 1 {
		p.sendToPartitions(t.key, mediaplane.SpreadRoom{Room: t.key, WorkerIndexes: t.listWorkers()})
	}
	if t.sections != nil {
		p.config.Workers.Send(workerIndex, *t.sections)
	}
}

func (t *assignedRoom) removeMember(id protocol.MemberID) {
	if part := t.partitionsByMember[id]; part != nil {
		part.sessionCount--
		delete(t.partitionsByMember, id)
	}
}

func (t *assignedRoom) listWorkers() []int {
	workerIndexes := make([]int, len(t.partitions))
	for index, part := range t.partitions {
		workerIndexes[index] = part.workerIndex
	}
	return workerIndexes
}

func (p *Pool) sendToPartitions(key mediaplane.RoomKey, command mediaplane.Command) {
	if t := p.findRoom(key); t != nil {
		for _, part := range t.partitions {
			p.config.Workers.Send(part.workerIndex, command)
		}
	}
}

func (p *Pool) sendToMember(key mediaplane.SessionKey, command mediaplane.Command) {
	if t := p.findRoom(key.Room); t != nil && t.partitionsByMember[key.MemberID] != nil {
		p.config.Workers.Send(t.partitionsByMember[key.MemberID].workerIndex, command)
	}
}
