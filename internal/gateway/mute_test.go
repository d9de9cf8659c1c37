package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var (
	microphoneOnly      = protocol.Publishing{Microphone: true}
	cameraOnly          = protocol.Publishing{Camera: true}
	microphoneAndCamera = protocol.Publishing{Microphone: true, Camera: true}
)

// muteTest is a room whose member starts with microphone and camera.
type muteTest struct {
	*controltest.Cluster
	t                *testing.T
	member, observer *controltest.Client
}

func startMuteTest(t *testing.T) *muteTest {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	return &muteTest{c, t, clients[0], clients[1]}
}

func (m *muteTest) muteSources(sources protocol.Publishing) {
	m.t.Helper()
	code := callAdmin(m.Cluster, func(g *gateway.Gateway, done doneFunc) {
		g.MuteMember(room, m.member.Claims.Identity, sources, controltest.MapPending(done))
	})
	if code != "" {
		m.t.Fatalf("the mute failed with %s", code)
	}
}

// getCurrentVersions dates the requests for all sources at the member's roster version.
func (m *muteTest) getCurrentVersions() *protocol.SourceVersions {
	version := m.member.RosterVersion
	return &protocol.SourceVersions{Microphone: version, Camera: version, Screen: version}
}

// checkSources checks what is forwarded after 1 s, and what the roster shows.
func (m *muteTest) checkSources(expectedForwarded, expectedListed protocol.Publishing) {
	m.t.Helper()
	m.Loop.RunFor(time.Second)
	index := slices.IndexFunc(m.observer.Members, func(member protocol.Member) bool { return member.ID == m.member.MemberID })
	forwarded, listed := m.member.GetMediaNode().Workers.GetForwardedSources(m.member), m.observer.Members[index].Publishing
	if forwarded != expectedForwarded || listed != expectedListed {
		m.t.Fatalf("%+v is forwarded and %+v listed, expected %+v and %+v", forwarded, listed, expectedForwarded, expectedListed)
	}
}

func TestMuteHoldsAgainstEveryEarlierRequest(t *testing.T) {
	m := startMuteTest(t)
	m.member.Publish(cameraOnly)
	m.checkSources(cameraOnly, cameraOnly)
	earlierVersions := m.getCurrentVersions()
	m.muteSources(microphoneOnly)
	for range 2 {
		m.member.PublishWithVersions(microphoneAndCamera, earlierVersions)
		m.checkSources(cameraOnly, cameraOnly)
		m.member.GetMediaNode().Kill()
		m.Loop.RunFor(10 * time.Second)
	}
	m.member.PublishWithVersions(microphoneAndCamera, m.getCurrentVersions())
	m.checkSources(microphoneAndCamera, microphoneAndCamera)
}

func TestMuteHoldsAgainstAnUpdateWithoutVersions(t *testing.T) {
	for name, test := range map[string]struct {
		muted   protocol.Publishing
		updates []protocol.Publishing
		outage  time.Duration
	}{
		"camera off":                  {muted: microphoneOnly, updates: []protocol.Publishing{microphoneOnly}},
		"camera off in an outage":     {muted: microphoneOnly, updates: []protocol.Publishing{microphoneOnly}, outage: 10 * time.Second},
		"two changes of other source": {muted: microphoneOnly, updates: []protocol.Publishing{{Microphone: true, Screen: true}, microphoneOnly}},
		"one of two sources obeyed":   {muted: microphoneAndCamera, updates: []protocol.Publishing{cameraOnly}},
	} {
		t.Run(name, func(t *testing.T) {
			m := startMuteTest(t)
			m.member.IsOffline = test.outage > 0
			m.muteSources(test.muted)
			muteVersion := m.ReadRoster(room).Version
			for _, publishing := range test.updates {
				m.member.Publish(publishing)
			}
			m.Loop.RunFor(test.outage)
			m.member.IsOffline = false
			m.Loop.RunFor(time.Second)
			m.checkSources(protocol.Publishing{}, protocol.Publishing{})
			if actual, expected := m.member.RosterVersion, muteVersion+uint64(len(test.updates))+1; actual != expected {
				t.Fatalf("roster version is %d, expected %d: one change for each update, and one that repeats the mute", actual, expected)
			}
		})
	}
}

func TestMemberWithoutVersionsCanUnmute(t *testing.T) {
	for name, test := range map[string]struct {
		delay   time.Duration
		updates []protocol.Publishing
	}{
		"at once":                    {updates: []protocol.Publishing{microphoneAndCamera}},
		"after reporting the mute":   {updates: []protocol.Publishing{cameraOnly, microphoneOnly}},
		"later, with another change": {delay: 5 * time.Second, updates: []protocol.Publishing{microphoneOnly}},
		"by repeating the update":    {updates: []protocol.Publishing{microphoneOnly, microphoneOnly}},
	} {
		t.Run(name, func(t *testing.T) {
			m := startMuteTest(t)
			m.muteSources(microphoneOnly)
			m.Loop.RunFor(test.delay)
			for _, publishing := range test.updates {
				m.member.Publish(publishing)
			}
			expected := test.updates[len(test.updates)-1]
			m.checkSources(expected, expected)
		})
	}
}

func TestUpdatesTakeEffectWhileTheStoreIsDown(t *testing.T) {
	m := startMuteTest(t)
	earlierVersions := m.getCurrentVersions()
	m.muteSources(microphoneOnly)
	m.IsStoreDown = true
	for range 2 {
		m.member.PublishWithVersions(microphoneOnly, earlierVersions)
		m.checkSources(protocol.Publishing{}, cameraOnly)
		m.member.PublishWithVersions(microphoneOnly, m.getCurrentVersions())
		m.checkSources(microphoneOnly, cameraOnly)
		m.member.GetMediaNode().Kill()
		m.checkSources(microphoneOnly, cameraOnly)
	}
	if actual := m.member.GetPendingCount(); actual != 4 {
		t.Fatalf("%d updates are unacknowledged, expected all 4", actual)
	}
	m.IsStoreDown = false
	m.Loop.RunFor(2 * time.Second)
	m.checkSources(microphoneOnly, microphoneOnly)
}

func TestMuteIsConfirmedOnlyWhenNoStandbyWouldUndoIt(t *testing.T) {
	m := startMuteTest(t)
	owner, standby := m.GetRoles(room)
	standby.SetIsolation(true, true)
	m.muteSources(microphoneOnly)
	if m.HasGrant(room, standby) || m.member.RosterVersion != m.ReadRoster(room).Version {
		t.Fatal("the mute was confirmed before the silent standby was dropped and the client had applied it")
	}
	m.IsStoreDown = true
	owner.Kill()
	standby.SetIsolation(false, false)
	m.Loop.RunFor(3 * time.Second)
	m.checkSources(cameraOnly, cameraOnly)
}
