package moderation_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var modelSeedCount = flag.Uint64("model-seeds", 12, "Number of schedules in TestRandomSchedulesFollowTheReferenceModel.")

// A schedule of modelStepCount steps of modelStepDuration is shorter than the 10 minutes for which a room remembers.
const modelStepCount, modelStepDuration = 100, 2 * time.Second

// maxAttemptCount bounds the requests for one action of the server API.
const maxAttemptCount = 10

// modelSchedule applies each random step to a cluster and to the model.
type modelSchedule struct {
	*meeting
	random  *rand.Rand
	model   modelMeeting
	clients map[string]*client
	// requestVersions holds those of the unmutes in flight.
	requestVersions map[*client]uint64
	// accepted holds each client's commands that have succeeded.
	accepted map[*client][]command
	history  []string
}

func chooseOne[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func (s *modelSchedule) recordStep(format string, arguments ...any) {
	s.history = append(s.history, fmt.Sprintf(format, arguments...))
}

func (s *modelSchedule) joinRoom(identity string) {
	s.recordStep("%s joins", identity)
	joined := s.startClient(func(c *client) {
		c.Claims.Identity, c.Claims.Rights.IsHost, c.Claims.MustWait = identity, identity == hostIdentity, identity == waitingIdentity
	})
	checkEqual(s.t, "the acceptance of the join", s.model.applyJoin(identity), !joined.HasLeft)
	s.clients[identity] = joined
}

func (s *modelSchedule) leaveAs(identity string) {
	s.recordStep("%s leaves", identity)
	s.leaveRoom(s.clients[identity])
	s.model.getPerson(identity).isPresent = false
}

// toggleSource turns the source off, asks for it, or delivers an earlier request for it.
func (s *modelSchedule) toggleSource(identity string) {
	c, p := s.clients[identity], s.model.getPerson(identity)
	switch version, isInFlight := s.requestVersions[c]; {
	case isInFlight:
		s.recordStep("the unmute of %s arrives", identity)
		delete(s.requestVersions, c)
		c.PublishWithVersions(microphone, &protocol.SourceVersions{Microphone: version})
		p.isOn, p.hasUnmuteInFlight = p.hasUnmuteInFlight, false
	case p.isOn:
		s.recordStep("%s mutes itself", identity)
		c.PublishWithVersions(protocol.Publishing{}, &protocol.SourceVersions{})
		p.isOn = false
	default:
		s.recordStep("%s asks to unmute", identity)
		s.requestVersions[c], p.hasUnmuteInFlight = c.RosterVersion, s.model.maySend(p)
		if !p.hasUnmuteInFlight {
			delete(s.requestVersions, c)
			c.PublishWithVersions(microphone, &protocol.SourceVersions{Microphone: c.RosterVersion})
		}
	}
	s.WaitUntil(15*time.Second, "the update is acknowledged", func() bool { return c.GetPendingCount() == 0 })
}

func (s *modelSchedule) drawCommand() command {
	sent := command{Action: chooseOne(s.random, []protocol.CommandAction{
		protocol.ActionMute, protocol.ActionMuteAll, protocol.ActionMuteAll, protocol.ActionMuteAll, protocol.ActionRemove, protocol.ActionEnd,
		protocol.ActionBlock, protocol.ActionUnblock, protocol.ActionBlockAll, protocol.ActionUnblockAll, protocol.ActionUnblockAll,
		protocol.ActionPromote, protocol.ActionPromote, protocol.ActionDemote, protocol.ActionAdmit, protocol.ActionAdmitAll,
		protocol.ActionRaiseHand, protocol.ActionLowerAllHands, protocol.ActionLock, protocol.ActionUnlock,
		protocol.ActionEnableWaitingRoom, protocol.ActionDisableWaitingRoom,
	})}
	spec := sent.Action.GetSpec()
	if spec.TakesIdentity {
		sent.Identity = chooseOne(s.random, modelIdentities)
	}
	if spec.TakesSources {
		sent.Sources = microphone
	}
	if spec.TakesRights {
		sent.Rights = chooseOne(s.random, []protocol.Rights{hostRight, publishRight})
	}
	return sent
}

// runDrawnCommand sends a random command from sender, or through the server API if that is empty.
func (s *modelSchedule) runDrawnCommand(sender string) {
	sent, c := s.drawCommand(), s.clients[sender]
	s.recordStep("%q sends %s %s %+v", sender, sent.Action, sent.Identity, sent.Rights)
	isRemovalOfNobody := sent.Action == protocol.ActionEnd && len(s.model.listPresent()) == 0 ||
		sent.Action == protocol.ActionRemove && !s.model.getPerson(sent.Identity).isPresent
	expected, actual := s.model.applyCommand(sender, sent), protocol.ErrorCode("")
	switch {
	case c == nil:
		for attempt := 0; attempt == 0 || actual == protocol.ErrorUnavailable && attempt < maxAttemptCount; attempt++ {
			// An attempt without an answer may have removed the members.
			isRemovalOfNobody = isRemovalOfNobody || attempt > 0 && (sent.Action == protocol.ActionEnd || sent.Action == protocol.ActionRemove)
			actual = s.callAPI(sent)
		}
	case sent.Action == protocol.ActionEnd && expected == "":
		s.awaitResult(c, c.SendCommand(sent), sent)
	default:
		result := s.runCommand(c, sent)
		if sent.Sequence = result.Sequence; result.Error != nil {
			actual = result.Error.Code
		} else if !result.IsEnforced {
			actual = controltest.CodePending
		} else {
			s.accepted[c] = append(s.accepted[c], sent)
		}
	}
	// A lost node may serve an earlier member. Whether a former member is found depends on the log.
	isPermitted := actual == controltest.CodePending && (expected == "" || expected == protocol.ErrorNotFound) ||
		actual == protocol.ErrorNotFound && expected == "" && isRemovalOfNobody
	if !isPermitted {
		checkEqual(s.t, "the code of the command", expected, actual)
	}
}

func (s *modelSchedule) runStep() {
	identity, present := chooseOne(s.random, modelIdentities), s.model.listPresent()
	c := s.clients[identity]
	switch draw := s.random.IntN(20); {
	case draw < 4:
		s.runDrawnCommand("")
	case draw == 4 && s.random.IntN(2) == 0:
		for _, each := range present {
			s.leaveAs(each)
		}
		s.runDrawnCommand("")
	case !slices.Contains(present, identity):
		s.joinRoom(identity)
	case draw < 7:
		s.leaveAs(identity)
	case draw < 11 && slices.Contains(present, hostIdentity):
		s.runDrawnCommand(hostIdentity)
	case draw < 12:
		s.runDrawnCommand(identity)
	case draw < 17 && len(s.accepted[c]) > 0:
		sent := chooseOne(s.random, s.accepted[c])
		s.recordStep("%s repeats %s %s", identity, sent.Action, sent.Identity)
		checkEqual(s.t, "the code of the repetition", "", s.repeatCommand(c, sent.Sequence, sent))
	default:
		s.toggleSource(identity)
	}
}

// checkState compares the model with the store, and with what each member's node forwards.
func (s *modelSchedule) checkState() {
	stored, present := s.ReadRoster(room), s.model.listPresent()
	checkEqual(s.t, "the number of members", len(present), len(stored.Members))
	for _, member := range stored.Members {
		checkEqual(s.t, member.Identity, s.model.describeMember(member.Identity), describeStoredMember(member))
		if c := s.clients[member.Identity]; c.GetMediaNode() != nil {
			checkEqual(s.t, "the forwarding of "+member.Identity, member.Publishing.Microphone, isMicrophoneForwarded(c))
		}
	}
	if state := stored.RoomState; len(present) > 0 {
		checkEqual(s.t, "the lock, the waiting room and the block", [...]bool{s.model.isLocked, s.model.hasWaitingRoom, s.model.isAllBlocked},
			[...]bool{state.IsLocked, state.HasWaitingRoom, state.BlockedSources.Microphone})
	}
}

// An odd seed has a room that spans nodes. Two of three seeds have faults.
func runModelSchedule(t *testing.T, seed uint64) {
	cluster := controltest.New(t, controltest.Options{Seed: seed, NodeCount: 5, SectionSize: int(seed % 2 * 2)})
	s := &modelSchedule{
		meeting: &meeting{Cluster: cluster, t: t}, random: rand.New(rand.NewPCG(seed, 0)),
		clients: map[string]*client{}, requestVersions: map[*client]uint64{}, accepted: map[*client][]command{},
	}
	defer func() {
		if t.Failed() {
			t.Logf("the steps were:\n%s", strings.Join(s.history, "\n"))
		}
	}()
	// injectFault kills only the gateway of s.host, and callAPI uses the other.
	s.host = cluster.NewClient(room)
	s.host.OnlyGateway = cluster.Gateways[1]
	s.joinRoom(hostIdentity)
	for range modelStepCount {
		endTime := s.Loop.Now().Add(modelStepDuration)
		if seed%3 != 0 && s.random.IntN(3) == 0 {
			s.recordStep("a fault starts")
			s.injectFault(s.random)
		}
		s.runStep()
		s.Loop.RunFor(max(time.Second, endTime.Sub(s.Loop.Now())))
		s.checkState()
	}
}

func TestRandomSchedulesFollowTheReferenceModel(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runModelSchedule(t, seed)
		})
	}
}
