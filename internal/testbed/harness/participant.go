package harness

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/synthetic"
	"github.com/curvato/steadycall/protocol"
)

// ParticipantConfig configures a Participant.
type ParticipantConfig struct {
	// Environment's Dialer and Socket are the raw network, beyond the emulated
	// link. Its Random is ignored: the client's generator comes from Member.Seed.
	Environment sdk.Environment
	// Start is time 0 of the plan.
	Start   eventloop.Time
	Plan    *scenario.Plan
	Member  *scenario.Participant
	Keyring *protocol.Keyring
	// Pool is shared by the participants of one thread.
	Pool *netem.BufferPool
	// UplinkTransit is the part of the uplink's delay that the raw network adds itself.
	UplinkTransit time.Duration
	// DeliveryWindow is that of the downlink; see netem.Config.
	DeliveryWindow time.Duration
	// NewClient is as in synthetic.Config.
	NewClient func(environment sdk.Environment, config sdk.Config) synthetic.Client
}

// Participant is a synthetic client behind its emulated access link. It joins
// and leaves on its own timers. All its methods run on Environment.Loop.
type Participant struct {
	client   *synthetic.Participant
	down, up *netem.Link
	dialer   *dialer
	cutoff   cutoffFilter
}

// NewParticipant schedules the participant of config.Member.
func NewParticipant(config ParticipantConfig) (*Participant, error) {
	member, environment := config.Member, config.Environment
	issuer := &tokenIssuer{config: config}
	if err := issuer.signToken(member.JoinAt); err != nil {
		return nil, err
	}
	participant := &Participant{cutoff: cutoffFilter{raw: environment.Dialer}}
	if cutoff, hasCutoff := member.FindCutoff(); hasCutoff {
		participant.cutoff.scheduleCutoff(environment.Loop, config.Start, cutoff)
		environment.Dialer = &participant.cutoff
	}
	link := netem.Config{Loop: environment.Loop, Start: config.Start, Pool: config.Pool}
	link.Link, link.Random = member.Down, config.Plan.Scenario.NewRandom(scenario.StreamLinks, 2*member.Index)
	link.Deliver = func(source netip.AddrPort, packet []byte) { participant.client.HandleDatagram(source, packet) }
	link.DeliveryWindow = config.DeliveryWindow
	participant.down = netem.NewLink(link)

	link.Link, link.Random = member.Up, config.Plan.Scenario.NewRandom(scenario.StreamLinks, 2*member.Index+1)
	link.Transit, link.DeliveryWindow = config.UplinkTransit, 0
	link.Deliver = func(destination netip.AddrPort, packet []byte) {
		if participant.cutoff.canReach(destination) {
			config.Environment.Socket.SendDatagram(destination, packet)
		}
	}
	participant.up = netem.NewLink(link)

	participant.dialer = &dialer{
		raw: environment.Dialer, loop: environment.Loop, down: participant.down, up: participant.up, uplinkTransit: config.UplinkTransit,
		handleOpen: func() { participant.client.HandleConnectionOpen() },
	}
	participant.dialer.distant, _ = config.Environment.Dialer.(DistantDialer)
	issuer.raw, environment.Dialer, environment.Socket = participant.dialer, issuer, linkSocket{participant, config.Environment.Socket}
	environment.Random = rand.New(rand.NewPCG(member.Seed, 0))
	participant.client = synthetic.New(synthetic.Config{
		Environment: environment, Start: config.Start, Plan: config.Plan, Member: member, Token: issuer.token, NewClient: config.NewClient,
	})
	for _, at := range member.AddressChanges {
		environment.Loop.NewTimer(func() {
			config.Environment.Socket.ChangePort()
			participant.dialer.disconnectSilently()
			participant.client.HandleNetworkChange()
		}).SetAt(config.Start.Add(at))
	}
	return participant, nil
}

// HandleDatagram puts a datagram from the raw network into the downlink.
func (p *Participant) HandleDatagram(source netip.AddrPort, payload []byte) {
	p.HandleEgressDatagram(source, payload, 0, false)
}

// HandleEgressDatagram is HandleDatagram for a datagram that its node's capped
// egress has delayed or dropped. The recorder sees it as the node sent it.
func (p *Participant) HandleEgressDatagram(source netip.AddrPort, payload []byte, delay time.Duration, isDropped bool) {
	if p.cutoff.noteDatagram(source, payload); !p.cutoff.canReach(source) {
		return
	}
	p.client.HandleLinkEntry(source, payload, netem.GetIPPacketSize(source, len(payload)))
	if !isDropped {
		p.down.SendDelayed(source, payload, delay)
	}
}

// Finish closes the client and its links and returns its record. Read the
// room's final roster first, while its members are connected.
func (p *Participant) Finish() *checker.Record {
	record := p.client.Finish()
	p.down.Close()
	p.up.Close()
	return record
}

// linkSocket is the client's end of the emulated link.
type linkSocket struct {
	participant *Participant
	raw         sdk.Socket
}

func (s linkSocket) SendDatagram(destination netip.AddrPort, payload []byte) {
	s.participant.up.Send(destination, payload)
}

// ChangePort discards the datagrams on the link, which belong to the previous port.
func (s linkSocket) ChangePort() {
	s.participant.down.DiscardPackets()
	s.participant.up.DiscardPackets()
	s.raw.ChangePort()
}
