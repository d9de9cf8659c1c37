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
func RunToConvergence(
	ctx context.Context, plan *scenario.Plan, options Options,
) (run *checker.Run, divergence, err error) {
	s, err := newSimulation(plan, options)
	if err != nil {
		return nil, nil, err
	}
	run, err = s.runPlan(ctx)
	if err != nil {
		return nil, nil, err
	}
	owned, replicas := map[string][]control.RoomStatus{}, map[string][]control.RoomStatus{}
	for _, node := range s.nodes {
		status, isRunning := s.finalStatuses[node.Address]
		if !isRunning {
			divergence = errors.Join(divergence, fmt.Errorf("%s is down", node.Address))
			continue
		}
		if !status.IsReady {
			divergence = errors.Join(divergence, fmt.Errorf("%s is not ready", node.Address))
		}
		for _, room := range status.OwnedRooms {
			owned[room.Name] = append(owned[room.Name], room)
		}
		for _, room := range status.StandbyRooms {
			replicas[room.Name] = append(replicas[room.Name], room)
		}
	}
	for _, room := range plan.Rooms {
		divergence = errors.Join(divergence,
			checkRoomState(run, room, owned[room.Name], replicas[room.Name], min(wire.MaxStandbys, len(s.nodes)-1)))
	}
	return run, divergence, nil
}

func (s *simulation) recordFinalStatuses() {
	s.finalStatuses = map[string]control.Status{}
	for _, node := range s.nodes {
		if node.Instance != nil {
			s.finalStatuses[node.Address] = node.Node.GetStatus()
		}
	}
}

func checkRoomState(
	run *checker.Run, room *scenario.Room, owners, standbys []control.RoomStatus, expectedStandbyCount int,
) error {
	expectedCount, absentCount, final := 0, 0, run.FinalRosters[room.Index]
	for _, member := range room.Members {
		history := &run.Records[member.Index].History
		isRefused := run.Plan.Scenario.Cluster.NodeMaxParticipants > 0 && history.RefusalCount > 0 &&
			history.JoinAckAt == scenario.Forever
		if member.LeaveAt == run.Plan.Duration && !isRefused {
			expectedCount++
		}
		// A delayed join may commit after its client has given up. That member leaves by timeout, maybe after the run.
		if member.LeaveAt < run.Plan.Duration && history.JoinAckAt == scenario.Forever &&
			slices.ContainsFunc(final.Members, func(committed protocol.Member) bool {
				return committed.Identity == member.Identity
			}) {
			absentCount++
		}
	}
	switch {
	case len(final.Members) != expectedCount+absentCount:
		return fmt.Errorf("room %s has %d committed members, expected %d", room.Name, len(final.Members), expectedCount)
	case expectedCount == 0:
		return nil
	}
	memberCount, protectedCount := 0, 0
	for _, owner := range owners {
		memberCount, protectedCount = memberCount+owner.ParticipantCount, protectedCount+owner.ProtectedCount
		if err := checkSectionState(owner, owners, standbys, expectedStandbyCount); err != nil {
			return fmt.Errorf("section %d of room %s: %w", owner.Section, room.Name, err)
		}
	}
	if !slices.ContainsFunc(owners, func(owner control.RoomStatus) bool { return owner.Section == 0 }) {
		return fmt.Errorf("room %s has no owner", room.Name)
	}
	if memberCount != len(final.Members) || protectedCount != expectedCount {
		return fmt.Errorf("owner of room %s has %d members, %d of them protected, expected %d",
			room.Name, memberCount, protectedCount, expectedCount)
	}
	return nil
}

// checkSectionState checks the section of owner. owners and standbys are those of all the room's sections.
func checkSectionState(
	owner control.RoomStatus, owners, standbys []control.RoomStatus, expectedStandbyCount int,
) error {
	isOther := func(status control.RoomStatus) bool { return status.Section != owner.Section }
	owners = slices.DeleteFunc(slices.Clone(owners), isOther)
	standbys = slices.DeleteFunc(slices.Clone(standbys), isOther)
	if len(owners) != 1 || len(standbys) != expectedStandbyCount && (owner.Section == 0 || owner.ParticipantCount > 0) {
		return fmt.Errorf("%d owners and %d standbys, expected 1 and %d",
			len(owners), len(standbys), expectedStandbyCount)
	}
	for _, standby := range standbys {
		if standby.ProtectedCount != owner.ProtectedCount {
			return fmt.Errorf("standby %s reaches %d members, expected %d",
				standby.StandbyAddress, standby.ProtectedCount, owner.ProtectedCount)
		}
	}
	return nil
}
