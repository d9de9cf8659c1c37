package moderation_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

var seedCount = flag.Uint64("moderation-seeds", 12, "Number of schedules in TestFaultsChangeNoOutcomeOfASchedule.")

// injectFault starts a fault within the next few commits, and ends it before any command can time out.
func (m *meeting) injectFault(random *rand.Rand) {
	owners, gateway := m.ListOwners(room), m.host.GetGateway()
	victim := m.Nodes[random.IntN(len(m.Nodes))]
	if len(owners) > 0 && random.IntN(3) > 0 {
		victim = owners[0]
	}
	setFault := [...]func(isOn bool){
		victim.SetPaused,
		func(isOn bool) { victim.SetIsolation(isOn, isOn) },
		func(isOn bool) { victim.IsStoreBlocked = isOn },
		func(isOn bool) { m.AreStoreRepliesLost = isOn },
		func(isOn bool) { map[bool]func(){true: victim.Kill, false: victim.Restart}[isOn]() },
		func(isOn bool) { map[bool]func(){true: gateway.Kill, false: gateway.Restart}[isOn]() },
	}[random.IntN(6)]
	delay := time.Duration(random.IntN(12_000)) * time.Microsecond
	m.Loop.RunAfter(delay, func() { setFault(true) })
	m.Loop.RunAfter(delay+time.Duration(100+random.IntN(1400))*time.Millisecond, func() { setFault(false) })
}

// runSchedule returns the stored state after each of the random commands and reloads of seed.
func runSchedule(t *testing.T, seed uint64, hasFaults bool) (states []string) {
	m := startMeeting(t, int(seed%2*2), 3)
	random, faultRandom := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
	m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom})
	m.guests = append(m.guests, m.startClient(nil), m.startClient(nil))
	for range 25 {
		index, endTime := random.IntN(len(m.guests)), m.Loop.Now().Add(2*time.Second)
		commands := listCommands(m.guests[index])
		sent := commands[random.IntN(len(commands))]
		if hasFaults {
			m.injectFault(faultRandom)
		}
		if random.IntN(5) == 0 {
			m.guests[index] = m.reloadClient(m.guests[index])
		} else if result := m.runCommand(m.host, sent); result.Error != nil {
			t.Fatalf("%+v failed: %v", sent, result.Error)
		}
		m.Loop.RunFor(max(0, endTime.Sub(m.Loop.Now())))
		stored := m.ReadRoster(room)
		states = append(states, fmt.Sprintf("%d %+v %+v", stored.Version, stored.RoomState, stored.Members))
		for _, c := range append(slices.Clone(m.guests), m.host) {
			member := m.readMember(c)
			m.WaitUntil(10*time.Second, c.Claims.Identity+" has the stored state", func() bool {
				if member.IsWaiting {
					return len(c.Members) == 1 && !c.Rights.HasAny()
				}
				return slices.Equal(c.Members, c.ListVisible(stored.Members)) && c.RoomState == stored.RoomState && c.Rights == member.GetListedRights()
			})
		}
	}
	return states
}

func TestFaultsChangeNoOutcomeOfASchedule(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expected := runSchedule(t, seed, false)
			for step, actual := range runSchedule(t, seed, true) {
				checkEqual(t, fmt.Sprintf("the state after step %d", step), expected[step], actual)
			}
		})
	}
}
