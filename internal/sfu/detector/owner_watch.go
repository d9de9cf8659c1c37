package detector

import (
	"iter"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// Verdict is what the caller must do with a Replica.
type Verdict int

const (
	// Wait keeps the replica as it is.
	Wait Verdict = iota
	// TakeOver means that the owner has failed, and that it is this node's turn.
	TakeOver
	// Close means that the grant has expired or been revoked.
	Close
	// VerifyGrant asks for a read of the room's header, whose result goes to Replica.HandleHeader.
	VerifyGrant
)

// Probes are the means by which a watch tests this node's paths. Both return before their answer arrives.
type Probes struct {
	// CheckClients is answered through Replica.HandleClientResponse.
	CheckClients func(mediaplane.RoomKey)
	// ReadStore reads any key of room, and is answered through OwnerWatch.HandleStoreReply.
	ReadStore func(room string)
}

// StoreState is that of this node's path to the store.
type StoreState struct {
	// IsFailing means that the latest transaction has failed, and IsIsolated that the store serves other nodes meanwhile.
	IsFailing, IsIsolated bool
}

// OwnerWatch decides whether one owner has failed, for all the rooms that this node backs for it.
type OwnerWatch struct {
	cluster   *Cluster
	probes    Probes
	peer      *liveness.Peer
	replicas  sorted.Map[string, *Replica]
	startTime eventloop.Time

	// suspicionTime is when the witnesses were first asked in the present silence, or 0, and inquiryTime when they last were.
	suspicionTime, inquiryTime eventloop.Time
	// regionVerdictTime is the request time of the latest verdict of a node in the owner's region.
	regionVerdictTime eventloop.Time
	// These hold the clients' reports to this node.
	silenceTimes, gapTimes reportTimes
	// These are the first and the latest client check during the owner's media silence, and when
	// the responses sufficed, or 0.
	silenceCheckStartTime, silenceCheckTime, silenceResponseTime eventloop.Time
	responseCount                                                int
	// verdictTimes holds, by verdict, the request time of the latest one.
	verdictTimes [wire.VerdictClosed + 1]eventloop.Time
	// majorityTime is that of the latest request that another zone or the store has answered,
	// and storeTime that of the latest that the store has.
	majorityTime, storeTime eventloop.Time
	// doubtTime is when such a proof was first needed in the present silence, and proofTime when it first held, or 0.
	// The silence began after answeredTime, and lasts while replies that waited in a partition arrive.
	doubtTime, proofTime, answeredTime eventloop.Time
	// isolationTime is when this node's region was first found cut off in the present silence, or 0. Until
	// backoffEndTime, the owner's replies may then still wait for a retransmission.
	isolationTime, backoffEndTime eventloop.Time
	// storeRequestTime is that of the read in flight, if isReadingStore.
	storeRequestTime eventloop.Time
	isReadingStore   bool
	// successionTimes holds, by address and on the monitor's running clock, when each first
	// standby last sent the snapshot of a room that it took from the owner.
	successionTimes sorted.Map[string, eventloop.RunningTime]
}

// NewOwnerWatch starts to watch the owner whose heartbeats peer describes.
func NewOwnerWatch(cluster *Cluster, peer *liveness.Peer, probes Probes) *OwnerWatch {
	return &OwnerWatch{
		cluster: cluster, peer: peer, probes: probes, startTime: cluster.Loop.Now(), silenceTimes: reportTimes{}, gapTimes: reportTimes{},
	}
}

// AddReplica starts to watch over replica for owner. The replica may come from the watch of an earlier owner.
func (w *OwnerWatch) AddReplica(replica *Replica, owner roster.Grant) {
	replica.watch, replica.owner, replica.openTime, replica.failureTime = w, owner, w.cluster.Loop.Now(), 0
	replica.laterOwnerTime = 0
	w.replicas.Put(replica.key.Name, replica)
}

// RemoveReplica ends the verdicts on replica.
func (w *OwnerWatch) RemoveReplica(replica *Replica) { w.replicas.Delete(replica.key.Name) }

// RecordSuccession notes that the first standby at address has sent the snapshot of a room that it took from the owner.
func (w *OwnerWatch) RecordSuccession(address string) {
	w.successionTimes.Put(address, w.cluster.Monitor.GetRunningTime())
}

// HandleWitnessReply takes the verdict of the process at witness on the owner.
func (w *OwnerWatch) HandleWitnessReply(witness string, reply *wire.WitnessReply) {
	if w.cluster.getZone(witness) != w.cluster.Zone {
		w.majorityTime = max(w.majorityTime, reply.Request.RequestTime)
	}
	if w.cluster.getRegion(witness) == w.getRegion() && reply.Verdict != wire.VerdictAlive {
		w.regionVerdictTime = max(w.regionVerdictTime, reply.Request.RequestTime)
	}
	w.verdictTimes[reply.Verdict] = max(w.verdictTimes[reply.Verdict], reply.Request.RequestTime)
}

// ownerEvidence is what is known of the owner, whichever room is judged.
type ownerEvidence struct {
	isSuspected, isDead, hasLostClients    bool
	isRegionSuspected, hasFailedWithRegion bool
	silence                                time.Duration
}

// Advance sends the probes that are due, and yields each room whose verdict is not Wait. The caller runs it
// on every tick and after every new piece of evidence, and applies each verdict before it takes the next.
func (w *OwnerWatch) Advance(store StoreState) iter.Seq2[mediaplane.RoomKey, Verdict] {
	return func(yield func(mediaplane.RoomKey, Verdict) bool) {
		evidence := w.collectEvidence()
		for _, r := range w.replicas.ListValues() {
			if verdict := r.advance(evidence, store); verdict != Wait && !yield(r.key, verdict) {
				return
			}
		}
	}
}

func (w *OwnerWatch) collectEvidence() ownerEvidence {
	isSuspected := w.peer.IsDown(InquiryDelay)
	if !isSuspected {
		w.doubtTime, w.suspicionTime, w.isolationTime = 0, 0, 0
	}
	if isSuspected && w.cluster.Loop.Now().Sub(w.inquiryTime) >= inquiryInterval {
		w.askWitnesses()
	}
	isRegionSuspected := isSuspected && w.isRegionSuspected()
	if isRegionSuspected {
		w.probeRegion()
	}
	w.advanceSilenceCheck()
	hasLostClients := w.hasLostClients()
	if hasLostClients && w.mayHaveLostClientsToPeer() {
		hasLostClients = false
		w.readStore()
	}
	// Two closed connections mean that no process is left to take the rooms from.
	isDead := w.peer.IsClosed && w.hasVerdict(wire.VerdictClosed)
	return ownerEvidence{
		isSuspected: isSuspected, isDead: isDead, hasLostClients: hasLostClients, silence: w.getWitnessedSilence(),
		isRegionSuspected: isRegionSuspected, hasFailedWithRegion: isSuspected && w.hasFailedWithRegion(),
	}
}

// hasVerdict reports whether a witness has recently given verdict, and nobody has heard the owner since it was asked.
func (w *OwnerWatch) hasVerdict(verdict wire.Verdict) bool {
	requestTime := w.verdictTimes[verdict]
	aliveTime := w.verdictTimes[wire.VerdictAlive]
	// A distant witness that reaches the owner answers each request later than a near one that does not.
	if w.isRecent(aliveTime) && !w.peer.IsClosed {
		aliveTime = aliveTime.Add(2 * w.cluster.Monitor.GetMaxRoundTrip())
	}
	return requestTime > aliveTime && w.isRecent(requestTime)
}

// isRecent reports whether evidence from the given time concerns the owner's present silence.
func (w *OwnerWatch) isRecent(evidenceTime eventloop.Time) bool {
	return evidenceTime > w.peer.GetContactTime() && w.cluster.Loop.Now().Sub(evidenceTime) < EvidenceLifetime
}

// getWitnessedSilence returns how long the owner has been silent, or 0 if no witness confirms it.
// A witness's verdict also covers the time for which this node was stalled before it asked.
func (w *OwnerWatch) getWitnessedSilence() time.Duration {
	switch {
	case w.hasVerdict(wire.VerdictSilent) && w.peer.GetDelay() > 0:
		return max(w.peer.GetDelay(), w.verdictTimes[wire.VerdictSilent].Sub(w.peer.GetSilenceStart())+liveness.WitnessTimeout) + tickTolerance
	case w.hasVerdict(wire.VerdictClosed):
		return w.peer.GetDelay() + tickTolerance
	default:
		return 0
	}
}

// advanceSilenceCheck checks the clients while the owner reports a media silence, until enough have answered.
func (w *OwnerWatch) advanceSilenceCheck() {
	switch now := w.cluster.Loop.Now(); {
	case !w.peer.Load.IsMediaSilent || w.peer.AnsweredTime < w.startTime:
		w.silenceCheckTime, w.silenceResponseTime, w.responseCount = 0, 0, 0
	case w.silenceResponseTime == 0 && now.Sub(w.silenceCheckTime) >= EvidenceLifetime/2:
		if w.silenceCheckTime == 0 {
			w.silenceCheckStartTime = now
		}
		w.silenceCheckTime = now
		for _, r := range w.replicas.ListValues() {
			w.probes.CheckClients(r.key)
		}
	}
}

// hasLostClients reports whether the owner still hears no client silenceMargin after they have answered this node.
func (w *OwnerWatch) hasLostClients() bool {
	margin := silenceMargin + w.cluster.Monitor.GetStarvationDelay()
	return w.silenceResponseTime != 0 && w.peer.AnsweredTime.Add(w.peer.RoundTrip/2).Sub(w.silenceResponseTime) >= margin
}
