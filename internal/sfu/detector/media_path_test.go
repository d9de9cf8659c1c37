package detector_test

import (
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

func newMediaPath() (*detector.MediaPath, *eventloop.Loop) {
	loop := eventloop.New(startTime)
	getRunningTime := func() eventloop.RunningTime { return eventloop.RunningTime(loop.Now()) }
	return detector.NewMediaPath(loop, getRunningTime, slog.New(slog.DiscardHandler)), loop
}

func TestSilenceNeedsSessionsAndMissingPackets(t *testing.T) {
	for name, test := range map[string]struct {
		// increments are the packets of each tick after the first second.
		increments                        detector.PacketCounts
		hasSessions                       bool
		expectedInbound, expectedOutbound bool
	}{
		"healthy":            {detector.PacketCounts{ReceivedCount: 50, AcknowledgementCount: 10, SentMediaCount: 50}, true, false, false},
		"no acknowledgement": {detector.PacketCounts{ReceivedCount: 50, SentMediaCount: 50}, true, false, true},
		"no datagram":        {detector.PacketCounts{}, true, true, true},
		"no session":         {detector.PacketCounts{}, false, false, false},
	} {
		path, loop := newMediaPath()
		var counts detector.PacketCounts
		increments := detector.PacketCounts{ReceivedCount: 50, AcknowledgementCount: 10, SentMediaCount: 50}
		for tick := range 24 {
			if tick == 20 {
				increments = test.increments
			}
			counts.ReceivedCount += increments.ReceivedCount
			counts.AcknowledgementCount += increments.AcknowledgementCount
			counts.SentMediaCount += increments.SentMediaCount
			loop.RunFor(liveness.TickInterval)
			path.HandleCounts(counts, func() bool { return test.hasSessions })
		}
		if path.IsInboundSilent() != test.expectedInbound || path.IsOutboundSilent() != test.expectedOutbound {
			t.Errorf("%s: expected inbound and outbound silence %t and %t, actual %t and %t",
				name, test.expectedInbound, test.expectedOutbound, path.IsInboundSilent(), path.IsOutboundSilent())
		}
	}
}

func TestLossIsAFaultOnlyIfTheStandbyLosesLess(t *testing.T) {
	for name, test := range map[string]struct {
		identities                              []string
		lostCount, standbyLostCount, roundCount int
		isOverloaded, expected                  bool
	}{
		"confirmed":    {[]string{"a", "b"}, 8, 0, 2, false, true},
		"one round":    {[]string{"a", "b"}, 8, 0, 1, false, false},
		"same loss":    {[]string{"a", "b"}, 8, 8, 2, false, false},
		"one identity": {[]string{"a", "a"}, 8, 0, 2, false, false},
		"overloaded":   {[]string{"a", "b"}, 8, 0, 2, true, false},
	} {
		path, _ := newMediaPath()
		var targets []detector.PathTarget
		for index, identity := range test.identities {
			target := detector.PathTarget{Identity: identity, Key: mediaplane.SessionKey{MemberID: protocol.MemberID(index + 1)}}
			target.StandbyKey = mediaplane.SessionKey{Room: mediaplane.RoomKey{Epoch: 2}, MemberID: target.Key.MemberID}
			targets = append(targets, target)
		}
		loss := detector.LossObservation{IsOverloaded: test.isOverloaded, ReportedCount: 100, LostCount: 25}
		for range test.roundCount {
			if path.AdvanceComparison(loss) != detector.OwnerRound {
				break
			}
			for _, target := range path.StartRound([][]detector.PathTarget{targets}) {
				path.HandleMeasurement(mediaplane.PathMeasured{Key: target.Key, LostCount: test.lostCount})
				path.HandleMeasurement(mediaplane.PathMeasured{Key: target.StandbyKey, LostCount: test.standbyLostCount})
			}
		}
		path.AdvanceComparison(loss)
		if path.HasFault() != test.expected {
			t.Errorf("%s: expected HasFault %t", name, test.expected)
		}
	}
}

func TestOneRoundFindsOnlyALastingLossInSeveralRooms(t *testing.T) {
	for name, test := range map[string]struct {
		roomCount, worseCount int
		finalLostCount        float64
		expected              bool
	}{
		"widespread":     {3, 9, 25, true},
		"two rooms":      {2, 12, 25, false},
		"too few paths":  {3, 8, 25, false},
		"loss has ended": {3, 12, 5, false},
	} {
		path, _ := newMediaPath()
		var targets []detector.PathTarget
		for index := range 12 {
			key := mediaplane.SessionKey{Room: mediaplane.RoomKey{Name: strconv.Itoa(index % test.roomCount)}, MemberID: protocol.MemberID(index + 1)}
			target := detector.PathTarget{Identity: strconv.Itoa(index), Key: key, StandbyKey: key}
			target.StandbyKey.Room.Epoch = 2
			targets = append(targets, target)
		}
		path.AdvanceComparison(detector.LossObservation{ReportedCount: 100, LostCount: 25})
		for index, target := range path.StartRound([][]detector.PathTarget{targets}) {
			result := mediaplane.PathMeasured{Key: target.Key}
			if index < test.worseCount {
				result.LostCount = 8
			}
			path.HandleMeasurement(result)
			path.HandleMeasurement(mediaplane.PathMeasured{Key: target.StandbyKey})
		}
		path.AdvanceComparison(detector.LossObservation{ReportedCount: 100, LostCount: test.finalLostCount})
		if path.HasFault() != test.expected || path.IsWidespread() != test.expected {
			t.Errorf("%s: expected HasFault and IsWidespread to be %t", name, test.expected)
		}
	}
}

func TestSizeLimitNeedsIndependentClients(t *testing.T) {
	type rooms = [][]detector.SizeClient
	first, second := detector.SizeClient{Identity: "a", IsLimited: true}, detector.SizeClient{Identity: "b", IsLimited: true}
	working := detector.SizeClient{Identity: "c", HasWorkingVideo: true}
	for name, test := range map[string]struct {
		rooms                                     rooms
		hasJustMoved, expectedMove, expectedFault bool
	}{
		"one client":              {rooms: rooms{{first}}},
		"one identity":            {rooms: rooms{{first}, {first}}},
		"one room":                {rooms: rooms{{first, second}}, expectedMove: true},
		"two rooms":               {rooms: rooms{{first}, {second}}, expectedMove: true, expectedFault: true},
		"other video passes":      {rooms: rooms{{first, second, working}}},
		"the room has just moved": {rooms: rooms{{first, second}}, hasJustMoved: true},
	} {
		path, loop := newMediaPath()
		var verdict detector.SizeVerdict
		for range 2 {
			var survey detector.SizeSurvey
			for _, clients := range test.rooms {
				survey.AddRoom(loop.Now(), &detector.RoomSizeLimit{}, test.hasJustMoved, clients)
			}
			verdict, _ = path.AdvanceSizeSuspicion(forwarder.DirectionUplink, 0, &survey)
			loop.RunFor(time.Second)
		}
		if shouldMove := verdict.ShouldMoveTo(wire.Load{}); shouldMove != test.expectedMove || path.HasFault() != test.expectedFault {
			t.Errorf("%s: expected move %t and fault %t, actual %t and %t", name, test.expectedMove, test.expectedFault, shouldMove, path.HasFault())
		}
	}
}

func TestConnectionAttemptEverySecond(t *testing.T) {
	type verdicts = []detector.AttemptVerdict
	const pending = detector.AttemptPending
	for observation, expected := range map[detector.AttemptObservation]verdicts{
		{}:                    {pending, pending, pending, pending, pending},
		{ListsStandbys: true}: {pending, pending, pending, pending, pending},
		{IsNodeSilent: true}:  {pending, pending, pending, detector.AttemptOverdue, detector.AttemptOverdue},
		{ListsStandbys: true, IsReachedByStandby: true}: {pending, pending, pending, detector.AttemptJustFailed, detector.AttemptFailed},
	} {
		var attempt detector.ConnectionAttempt
		var actual verdicts
		_, loop := newMediaPath()
		for range expected {
			actual = append(actual, attempt.Advance(eventloop.RunningTime(loop.Now()), observation))
			loop.RunFor(time.Second)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%+v: expected verdicts %v, actual %v", observation, expected, actual)
		}
	}
}
