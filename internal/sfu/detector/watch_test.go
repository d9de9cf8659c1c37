package detector

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	millisecond = time.Millisecond
	startTime   = eventloop.Time(time.Hour)
	never       = time.Duration(-1)
)

// outage describes a standby whose owner stops answering at startTime. Evidence arrives one tick after its request.
type outage struct {
	observation   Observation
	isUnprotected bool
	isSecond      bool
	// verdicts are the witnesses' answers, which arrive a tick apart.
	verdicts []wire.Verdict
	// storeDelay is when the store starts to answer.
	storeDelay            time.Duration
	areClientsUnreachable bool
	isMediaLossReported   bool
	previousIsolation     time.Duration
	doesOwnerAnswerAnyway bool
}

// measureTakeoverDelay returns never if the standby does not take over within 3 s.
func (c outage) measureTakeoverDelay() time.Duration {
	watch, succession, o, loop := Watch{}, Succession{IsSecond: c.isSecond}, c.observation, eventloop.New(startTime)
	o.AnsweredTime = startTime.Add(-liveness.TickInterval)
	watch.HandleReconnection(startTime, c.previousIsolation)
	var checkClients func()
	checkClients = func() {
		loop.RunAfter(liveness.TickInterval, func() {
			succession.HandleClientResponse(loop.Now())
			if watch.HandleClientResponse(loop.Now()) {
				checkClients()
			}
		})
	}
	for elapsed := time.Duration(0); elapsed < 3*time.Second; elapsed += liveness.TickInterval {
		now := startTime.Add(elapsed)
		loop.RunUntil(now)
		o.Now, o.Delay = now, elapsed
		if c.doesOwnerAnswerAnyway {
			o.AnsweredTime, o.Delay = now, 0
		}
		if c.isMediaLossReported {
			watch.HandleMediaLoss(now)
		}
		assessment := watch.AssessOwner(&o)
		for index, verdict := range c.verdicts {
			if delay := time.Duration(index+1) * liveness.TickInterval; assessment.NeedsWitnesses {
				loop.RunAfter(delay, func() { watch.HandleVerdict(loop.Now(), now, verdict) })
			}
		}
		if assessment.NeedsStoreRead && c.storeDelay != never && elapsed >= c.storeDelay {
			watch.HandleMajorityProof(now)
		}
		action := succession.ChooseAction(&o, assessment.State, func() bool { return !c.isUnprotected })
		if action == ActionTakeOver {
			return elapsed
		}
		if (action == ActionCheckClients || assessment.NeedsClientChecks) && !c.areClientsUnreachable {
			checkClients()
		}
	}
	return never
}

func TestTakeoverDelay(t *testing.T) {
	silent, closed := []wire.Verdict{wire.VerdictSilent}, []wire.Verdict{wire.VerdictClosed}
	partitioned := Observation{MayBePartitioned: true}
	for name, test := range map[string]struct {
		outage
		expected time.Duration
	}{
		"exit": {outage{observation: Observation{IsClosed: true}, verdicts: closed}, 50 * millisecond},
		"hang": {outage{verdicts: silent}, MinTimeout},
		"hang of an owner that was late": {
			outage{observation: Observation{Lateness: 75 * millisecond}, verdicts: silent}, 300 * millisecond,
		},
		"hang after another node's stall": {
			outage{observation: Observation{PeerStallTime: startTime}, verdicts: silent}, maxTimeout,
		},
		"hang of an overloaded owner": {outage{observation: Observation{IsOverCapacity: true}, verdicts: silent}, maxTimeout},
		"room whose clients are connecting": {
			outage{isUnprotected: true, areClientsUnreachable: true, verdicts: silent}, unprotectedTimeout,
		},
		"second standby of such a room": {
			outage{isUnprotected: true, isSecond: true, areClientsUnreachable: true, verdicts: silent},
			unprotectedTimeout + successionDelay,
		},
		"starved standby": {
			outage{observation: Observation{RecentStall: time.Second}, verdicts: silent}, 1250 * millisecond,
		},
		"second standby": {outage{isSecond: true, verdicts: silent}, MinTimeout + successionDelay},
		"distant second standby": {
			outage{observation: Observation{MaxRoundTrip: 250 * millisecond}, isSecond: true, verdicts: silent},
			850 * millisecond,
		},
		"no witness":          {outage{}, never},
		"unconnected witness": {outage{verdicts: []wire.Verdict{wire.VerdictUnknown}}, never},
		"only its own connection closed": {
			outage{observation: Observation{IsClosed: true}, verdicts: []wire.Verdict{wire.VerdictAlive}}, never,
		},
		"slower witness hears the owner": {outage{verdicts: []wire.Verdict{wire.VerdictSilent, wire.VerdictAlive}}, never},
		"clients do not answer":          {outage{verdicts: silent, areClientsUnreachable: true}, never},
		"standby was just cut off":       {outage{verdicts: silent, previousIsolation: time.Second}, 1200 * millisecond},
		"majority side":                  {outage{observation: partitioned, verdicts: silent}, 250 * millisecond},
		"minority side":                  {outage{observation: partitioned, verdicts: silent, storeDelay: never}, never},
		"partition has just healed": {
			outage{observation: partitioned, verdicts: silent, storeDelay: 700 * millisecond}, 1750 * millisecond,
		},
		"clients report the failure of the other zones": {
			outage{observation: partitioned, verdicts: silent, storeDelay: never, isMediaLossReported: true}, MinTimeout,
		},
		"owner has lost its clients": {
			outage{observation: Observation{IsMediaSilent: true}, doesOwnerAnswerAnyway: true}, 300 * millisecond,
		},
		"clients are offline": {
			outage{observation: Observation{IsMediaSilent: true}, doesOwnerAnswerAnyway: true, areClientsUnreachable: true},
			never,
		},
	} {
		if actual := test.measureTakeoverDelay(); actual != test.expected {
			t.Errorf("%s: takeover after %s, expected %s (%s means never)", name, actual, test.expected, never)
		}
	}
}

func TestMediaSilenceBeginsSoonerAtHigherPacketRates(t *testing.T) {
	for packetInterval, expected := range map[time.Duration]time.Duration{
		millisecond: minSilence, 100 * millisecond: 500 * millisecond, 2 * time.Second: maxSilence,
	} {
		const activeTime = time.Minute
		var silence MediaSilence
		var elapsed time.Duration
		for elapsed <= activeTime || !silence.IsSilent() {
			elapsed += liveness.TickInterval
			packetCount := uint64(min(elapsed, activeTime) / packetInterval)
			silence.HandleCounts(startTime.Add(elapsed), packetCount, 0, func() bool { return true })
		}
		if actual := elapsed - activeTime; actual != expected {
			t.Errorf("a packet every %s: silent after %s, expected %s", packetInterval, actual, expected)
		}
	}
}
