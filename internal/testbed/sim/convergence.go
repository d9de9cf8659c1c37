package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// RunToConvergence is Run for a plan whose faults, joins and leaves end well
// before it does. divergence lists how the servers' final state differs from a
// healthy cluster's, which no client can observe.
func RunToConvergence(ctx context.Context, plan *scenario.Plan, options Options) (run *checker.Run, divergence, err error) {
	s, err := newSimulation(plan, options)
	if err != nil {
		return nil, nil, err
	}
	if run, err = s.runPlan(ctx); err != nil {
		return nil, nil, err
	}
	run.ExcusesDestroyedRooms = true
	divergence = s.checkGeneration()
	owned, replicas := map[string][]control.RoomStatus{}, map[string][]control.RoomStatus{}
	for _, node := range s.nodes {
		if node.instance == nil {
			divergence = errors.Join(divergence, fmt.Errorf("%s is down", node.name))
			continue
		}
		status := node.instance.node.GetStatus()
		if !status.IsReady {
			divergence = errors.Join(divergence, fmt.Errorf("%s is not ready", node.name))
		}
		for _, room := range status.OwnedRooms {
			owned[room.Name] = append(owned[room.Name], room)
		}
		for _, room := range status.StandbyRooms {
			replicas[room.Name] = append(replicas[room.Name], room)
		}
	}
	for _, room := range plan.Rooms {
		divergence = errors.Join(divergence, checkRoomState(run, room, owned[room.Name], replicas[room.Name], min(wire.MaxStandbys, len(s.nodes)-1)))
	}
	return run, divergence, nil
}

// checkGeneration fails if the generation still waits, or if one has started although the store has lost nothing.
func (s *simulation) checkGeneration() error {
	record, err := s.store.readGeneration()
	if s.store.isUnverified() {
		return fmt.Errorf("generation %s still has RestartRevision %d", record.ID, record.RestartRevision)
	}
	if err == nil && (record.IsWaiting || !record.IsInitial && !s.store.hasLostData) {
		err = fmt.Errorf("generation %s has IsWaiting %t and the ancestors %q, with hasLostData %t", record.ID, record.IsWaiting, record.Ancestors, s.store.hasLostData)
	}
	return err
}

func checkRoomState(run *checker.Run, room *scenario.Room, owners, standbys []control.RoomStatus, expectedStandbyCount int) error {
	expectedCount, absentCount, final := 0, 0, run.FinalRosters[room.Index]
	_, isDestroyed := run.DestroyedRooms[room.Index]
	for _, member := range room.Members {
		history := &run.Records[member.Index].History
		isRefused := run.Plan.Scenario.Cluster.NodeMaxParticipants > 0 && history.RefusalCount > 0 && history.JoinAckAt == scenario.Forever
		// The checker judges whether the servers may end an admitted call.
		isEnded := history.CloseError != "" && (history.JoinAckAt != scenario.Forever || mayRefuseToken(run, member))
		if member.LeaveAt == run.Plan.Duration && !isRefused && !isEnded {
			expectedCount++
		}
		// A delayed join may commit after its client has given up. That member leaves by timeout, maybe after the run.
		// So does one whose leave was destroyed with every copy.
		hasGivenUp := member.LeaveAt < run.Plan.Duration && history.JoinAckAt == scenario.Forever
		if (hasGivenUp || isDestroyed && (member.LeaveAt < run.Plan.Duration || isEnded)) &&
			slices.ContainsFunc(final.Members, func(committed protocol.Member) bool { return committed.Identity == member.Identity }) {
			absentCount++
		}
	}
	switch {
	case len(final.Members) != expectedCount+absentCount:
		return fmt.Errorf("room %s has %d committed members, expected %d", room.Name, len(final.Members), expectedCount)
	case expectedCount == 0:
		return nil
	}
	return checkSections(room.Name, owners, standbys, len(final.Members), expectedCount, expectedStandbyCount)
}

// checkSections checks the holders of a room with memberCount members, of which presentCount have clients.
func checkSections(name string, owners, standbys []control.RoomStatus, memberCount, presentCount, expectedStandbyCount int) error {
	participantCount, protectedCount, lastIndex := 0, 0, 0
	for _, holder := range slices.Concat(owners, standbys) {
		lastIndex = max(lastIndex, holder.Section)
	}
	for index := range lastIndex + 1 {
		isOther := func(holder control.RoomStatus) bool { return holder.Section != index }
		ownOwners, ownStandbys := slices.DeleteFunc(slices.Clone(owners), isOther), slices.DeleteFunc(slices.Clone(standbys), isOther)
		if index > 0 && !slices.ContainsFunc(ownOwners, func(owner control.RoomStatus) bool { return owner.ParticipantCount > 0 }) {
			continue
		}
		if len(ownOwners) != 1 || len(ownStandbys) != expectedStandbyCount {
			return fmt.Errorf("section %d of room %s has %d owners and %d standbys, expected 1 and %d",
				index, name, len(ownOwners), len(ownStandbys), expectedStandbyCount)
		}
		owner := ownOwners[0]
		participantCount, protectedCount = participantCount+owner.ParticipantCount, protectedCount+owner.ProtectedCount
		for _, standby := range ownStandbys {
			if standby.ProtectedCount != owner.ProtectedCount {
				return fmt.Errorf("standby %s of section %d of room %s reaches %d members, expected %d",
					standby.StandbyAddress, index, name, standby.ProtectedCount, owner.ProtectedCount)
			}
		}
	}
	if expectedStandbyCount == 0 {
		presentCount = 0
	}
	if participantCount != memberCount || protectedCount != presentCount {
		return fmt.Errorf("the owners of room %s have %d members, %d of them protected, expected %d and %d",
			name, participantCount, protectedCount, memberCount, presentCount)
	}
	return nil
}

// mayRefuseToken reports whether a removal, an end or a loss of the store can have ended a join before its acknowledgement.
func mayRefuseToken(run *checker.Run, member *scenario.Participant) bool {
	return slices.ContainsFunc(run.APICalls, func(call checker.APICall) bool {
		isTarget := call.Operation == scenario.OperationEnd || call.Operation == scenario.OperationRemove && call.Identity == member.Identity
		return call.RoomIndex == member.Room.Index && isTarget && call.End >= member.JoinAt
	})
}
