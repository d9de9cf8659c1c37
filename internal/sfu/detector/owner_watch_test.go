package detector_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

const startTime = eventloop.Time(time.Hour)

var (
	ownerGrant   = roster.Grant{Address: "owner", Incarnation: 1, Epoch: 1}
	standbyGrant = roster.Grant{Address: "standby", Incarnation: 1, Epoch: 3}
)

// outage describes a standby's surroundings after its owner has stopped answering.
type outage struct {
	// witnessVerdict is that of each of two gateways; 0 means no reply.
	witnessVerdict                                wire.Verdict
	isConnectionClosed, isStoreDown               bool
	areClientsUnreachable, hasNoMedia             bool
	isSecond, isDamped, isOnlyOneGatewayAnswering bool
	// isRemote puts the owner and the other standby into another region. isRegionSilent makes the latter fail too.
	isRemote, isRegionSilent bool
	// silentOwner is named in a gateway's report of lost media, 400 ms after the fault.
	silentOwner string
	// isSpanning makes the room one of several sections. isGrantLate opens the replica 1 s after the fault.
	isSpanning, isGrantLate bool
	// reporterCount of the room's clientCount clients report silence to this node, 400 ms after the fault.
	reporterCount, clientCount int
	// isStarved means that this node has just had three stalls of 300 ms.
	isStarved bool
}

// fixture is a standby in one of three zones. It answers the probes of its watch 1 ms later.
type fixture struct {
	outage
	isOwnerDown bool
	loop        *eventloop.Loop
	cluster     *detector.Cluster
	watch       *detector.OwnerWatch
	replica     *detector.Replica
	verdicts    map[string]*detector.GatewayVerdicts
	verdict     detector.Verdict
	verdictTime eventloop.Time
}

func (f *fixture) HasOpenSession() bool { return !f.hasNoMedia }

func (f *fixture) LacksSignalling() bool { return false }

func (f *fixture) CountCheckableClients() int {
	if f.hasNoMedia {
		return 0
	}
	return max(f.clientCount, 1)
}

func (f *fixture) ListNodes() []*registry.Node {
	var region string
	if f.isRemote {
		region = "remote"
	}
	return []*registry.Node{
		{Address: "owner", Zone: "a", Region: region}, {Address: "standby", Zone: "b"}, {Address: "other", Zone: "c", Region: region},
	}
}

func (f *fixture) GetNode(address string) *registry.Node {
	if index := slices.IndexFunc(f.ListNodes(), func(node *registry.Node) bool { return node.Address == address }); index >= 0 {
		return f.ListNodes()[index]
	}
	return nil
}

func (f *fixture) GetRecord(address string) *registry.Node { return f.GetNode(address) }

func (f *fixture) listGateways() (gateways []detector.Gateway) {
	for _, address := range []string{"first", "second"} {
		gateways = append(gateways, detector.Gateway{Address: address, ReceiveTime: f.cluster.Monitor.GetRunningTime(), Verdicts: f.verdicts[address]})
	}
	return gateways
}

func (f *fixture) Send(address string, envelope *wire.Envelope) {
	switch {
	case f.isOwnerDown && (address == "owner" || address == "other" && f.isRegionSilent):
	case envelope.Heartbeat != nil:
		f.runSoon(func() {
			f.cluster.Monitor.HandleReply(address, &wire.HeartbeatReply{SendTime: envelope.Heartbeat.SendTime, Incarnation: 1})
		})
	case envelope.WitnessRequest != nil && f.witnessVerdict != 0 && (address == "first" || !f.isOnlyOneGatewayAnswering):
		reply := &wire.WitnessReply{Request: *envelope.WitnessRequest, Verdict: f.witnessVerdict}
		var delay time.Duration
		if f.witnessVerdict == wire.VerdictSilent {
			delay = liveness.WitnessTimeout
		}
		f.loop.RunAfter(delay, func() {
			f.runSoon(func() {
				if verdicts := f.verdicts[address]; verdicts != nil {
					verdicts.HandleReply(reply)
				}
				f.watch.HandleWitnessReply(address, reply)
			})
		})
	}
}

func (f *fixture) runSoon(callback func()) {
	f.loop.RunAfter(time.Millisecond, func() {
		callback()
		f.advanceWatch()
	})
}

func (f *fixture) advanceWatch() {
	for _, verdict := range f.watch.Advance(detector.StoreState{IsFailing: f.isStoreDown}) {
		f.verdict, f.verdictTime = verdict, f.loop.Now()
		f.watch.RemoveReplica(f.replica)
	}
}

func newFixture(conditions outage) *fixture {
	f := &fixture{outage: conditions, loop: eventloop.New(startTime), verdicts: map[string]*detector.GatewayVerdicts{"first": {}, "second": {}}}
	monitor := liveness.New(f.loop, f, f.advanceWatch)
	f.cluster = &detector.Cluster{
		Loop: f.loop, Monitor: monitor, Network: f, Registry: f, Random: rand.New(rand.NewPCG(1, 1)), Zone: "b", ListGateways: f.listGateways,
	}
	f.watch = detector.NewOwnerWatch(f.cluster, monitor.Watch("owner", liveness.TickInterval, 0), detector.Probes{
		CheckClients: func(mediaplane.RoomKey) {
			if !f.areClientsUnreachable && !f.hasNoMedia {
				f.runSoon(func() { f.replica.HandleClientResponse(0) })
			}
		},
		ReadStore: func(string) {
			if !f.isStoreDown {
				f.runSoon(func() { f.watch.HandleStoreReply(nil) })
			}
		},
	})
	if f.isRemote {
		monitor.Watch("other", liveness.TickInterval, 0)
	}
	if !f.isGrantLate {
		f.openReplica()
	}
	return f
}

func (f *fixture) openReplica() {
	f.replica = detector.NewReplica(mediaplane.RoomKey{Name: "room", Epoch: standbyGrant.Epoch}, f)
	f.watch.AddReplica(f.replica, ownerGrant)
	message := &wire.Replication{IsDamped: f.isDamped}
	message.Standby.Epoch = standbyGrant.Epoch
	if f.isSecond {
		message.OtherStandby = &wire.Standby{Grant: roster.Grant{Address: "other", Epoch: 2}}
	}
	if f.isSpanning {
		message.Sections = &wire.SectionDirectory{States: make([]wire.SectionState, 2)}
	}
	f.replica.HandleReplication(message)
}

func TestVerdictOnAnOwnerThatStopsAnswering(t *testing.T) {
	const silent, closed = wire.VerdictSilent, wire.VerdictClosed
	for name, test := range map[string]struct {
		outage
		expected                       detector.Verdict
		minDelayMillis, maxDelayMillis int64
	}{
		"exit":                                  {outage{witnessVerdict: closed, isConnectionClosed: true}, detector.TakeOver, 0, 50},
		"hang":                                  {outage{witnessVerdict: silent}, detector.TakeOver, 200, 300},
		"hang in a damped room":                 {outage{witnessVerdict: silent, isDamped: true}, detector.TakeOver, 450, 550},
		"hang, as second standby":               {outage{witnessVerdict: silent, isSecond: true}, detector.TakeOver, 350, 450},
		"hang, on a starved standby":            {outage{witnessVerdict: silent, isStarved: true}, detector.TakeOver, 800, 900},
		"exit, on a starved standby":            {outage{witnessVerdict: closed, isConnectionClosed: true, isStarved: true}, detector.TakeOver, 0, 50},
		"hang that the owner's region confirms": {outage{witnessVerdict: silent, isRemote: true}, detector.TakeOver, 200, 300},
		"silent region":                         {outage{witnessVerdict: silent, isRemote: true, isRegionSilent: true}, detector.Close, 2950, 3050},
		"region that resets its connections": {
			outage{witnessVerdict: closed, isConnectionClosed: true, isRemote: true, isRegionSilent: true}, detector.Close, 2950, 3050,
		},
		"silent region whose clients lose their media": {
			outage{witnessVerdict: silent, isSecond: true, isRemote: true, isRegionSilent: true, silentOwner: "other"},
			detector.TakeOver, 400, 450,
		},
		"silent region, and lost media elsewhere": {
			outage{witnessVerdict: silent, isRemote: true, isRegionSilent: true, silentOwner: "standby"}, detector.Close, 2950, 3050,
		},
		"silent region, and half of the clients report silence": {
			outage{witnessVerdict: silent, isRemote: true, isRegionSilent: true, reporterCount: 3, clientCount: 6}, detector.TakeOver, 400, 450,
		},
		"silent region, and under half of the clients report silence": {
			outage{witnessVerdict: silent, isRemote: true, isRegionSilent: true, reporterCount: 3, clientCount: 7}, detector.Close, 2950, 3050,
		},
		"silent region, and its only client reports silence": {
			outage{witnessVerdict: silent, isRemote: true, isRegionSilent: true, reporterCount: 1, clientCount: 1}, detector.Close, 2950, 3050,
		},
		"silent region of a section": {
			outage{witnessVerdict: silent, isRemote: true, isRegionSilent: true, isSpanning: true}, detector.TakeOver, 200, 300,
		},
		"silent region from which a section's grant arrives": {
			outage{witnessVerdict: silent, isRemote: true, isRegionSilent: true, isSpanning: true, isGrantLate: true}, detector.Close, 2950, 3050,
		},
		"a witness reaches it":     {outage{witnessVerdict: wire.VerdictAlive}, detector.Close, 2950, 3050},
		"no witness answers":       {outage{}, detector.Close, 2950, 3050},
		"no client answers":        {outage{witnessVerdict: silent, areClientsUnreachable: true}, detector.Close, 2950, 3050},
		"this zone may be cut off": {outage{witnessVerdict: silent, isStoreDown: true}, detector.Close, 2950, 3050},
		"exit without media or store, seen by every gateway": {
			outage{witnessVerdict: closed, isConnectionClosed: true, hasNoMedia: true, isStoreDown: true}, detector.TakeOver, 0, 50,
		},
		"exit without media or store, seen by one gateway": {
			outage:   outage{witnessVerdict: closed, isConnectionClosed: true, hasNoMedia: true, isStoreDown: true, isOnlyOneGatewayAnswering: true},
			expected: detector.Wait,
		},
	} {
		f := newFixture(test.outage)
		f.loop.RunFor(510 * time.Millisecond)
		for index := 0; f.isStarved && index < 3; index++ {
			f.cluster.Monitor.RecordLag(300 * time.Millisecond)
			f.loop.RunFor(300 * time.Millisecond)
			f.replica.HandleReplication(&wire.Replication{})
		}
		if f.silentOwner != "" {
			f.loop.RunAfter(400*time.Millisecond, func() {
				f.cluster.RecordClientSilence()
				f.cluster.RecordSilentOwners([]string{f.silentOwner})
			})
		}
		if f.isGrantLate {
			f.loop.RunAfter(time.Second, f.openReplica)
		}
		// Each client sends its report twice.
		for index := range 2 * f.reporterCount {
			f.loop.RunAfter(400*time.Millisecond, func() {
				f.watch.RecordSilenceReport(mediaplane.SilenceReported{Key: mediaplane.SessionKey{MemberID: protocol.MemberID(index / 2)}})
				if f.watch.HasNewRegionLoss(slices.Values([]*detector.OwnerWatch{f.watch})) {
					f.cluster.RecordSilentOwners([]string{"owner"})
				}
			})
		}
		failureTime := f.loop.Now()
		if f.isOwnerDown = true; f.isConnectionClosed {
			f.cluster.Monitor.HandleDisconnect("owner")
		}
		f.loop.RunFor(5 * time.Second)
		delayMillis := f.verdictTime.Sub(failureTime).Milliseconds()
		if f.verdict != test.expected || f.verdict != detector.Wait && (delayMillis < test.minDelayMillis || delayMillis > test.maxDelayMillis) {
			t.Errorf("%s: expected verdict %d after %d to %d ms, actual %d after %d ms",
				name, test.expected, test.minDelayMillis, test.maxDelayMillis, f.verdict, delayMillis)
		}
	}
}

func TestHeaderDecidesOnAnExpiredGrant(t *testing.T) {
	laterOwner := roster.Grant{Address: "other", Incarnation: 1, Epoch: 2}
	for name, test := range map[string]struct {
		header   roster.Header
		expected detector.Verdict
	}{
		"unchanged":                {roster.Header{Owner: ownerGrant, Standby: standbyGrant}, detector.TakeOver},
		"revoked":                  {roster.Header{Owner: ownerGrant}, detector.Close},
		"kept by a later owner":    {roster.Header{Owner: laterOwner, Standby: standbyGrant}, detector.Wait},
		"dropped by a later owner": {roster.Header{Owner: laterOwner}, detector.Close},
	} {
		if actual := newFixture(outage{}).replica.HandleHeader(test.header, standbyGrant, nil); actual != test.expected {
			t.Errorf("%s: expected verdict %d, actual %d", name, test.expected, actual)
		}
	}
}

func TestExpiredGrantClosesIfItsLaterOwnerSendsNoSnapshot(t *testing.T) {
	f := newFixture(outage{})
	header := roster.Header{Owner: roster.Grant{Address: "other", Incarnation: 1, Epoch: 2}, Standby: standbyGrant}
	checkVerdictAfter := func(delay time.Duration, expected detector.Verdict) {
		t.Helper()
		f.loop.RunFor(delay)
		if actual := f.replica.HandleHeader(header, standbyGrant, nil); actual != expected {
			t.Errorf("after a further %s: expected verdict %d, actual %d", delay, expected, actual)
		}
	}
	checkVerdictAfter(time.Second, detector.Wait)
	checkVerdictAfter(detector.GrantLifetime-time.Second, detector.Wait)
	checkVerdictAfter(2*time.Second, detector.Close)
	f.watch.AddReplica(f.replica, header.Owner)
	header.Owner.Epoch++
	checkVerdictAfter(0, detector.Wait)
}
