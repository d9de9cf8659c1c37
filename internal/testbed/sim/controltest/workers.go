package controltest

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

const (
	offlineTimeout = 700 * time.Millisecond
	// mediaRoundTrip is the period of the model: each step is one ICE check of every session.
	mediaRoundTrip = 40 * time.Millisecond
	pathTimeout    = 5 * time.Second
)

var fingerprint = "sha-256 " + strings.Repeat("AB:", 31) + "AB"

// Workers models a node's media workers: ICE checks, nomination and load, without packets.
type Workers struct {
	// IsHung stops the workers, and leaves the control loop running.
	IsHung bool
	// progressTime is when they last ran.
	progressTime eventloop.Time
	// ProbeDelay is how long a probe waits behind the workers' backlog.
	ProbeDelay time.Duration
	// Backlog is the wait of packets that each probe reply reports.
	Backlog time.Duration
	// CPUPerSession and EgressPerSession are the load of each owned session.
	CPUPerSession    float64
	EgressPerSession bwe.Bitrate
	// EgressByRoom replaces EgressPerSession for the rooms that it names.
	EgressByRoom map[string]bwe.Bitrate
	// EgressLimits holds each worker's latest limit for one receiver.
	EgressLimits []bwe.Bitrate

	instance *instance
	rooms    []*workerRoom
	opened   map[partitionKey]bool
	totals   []mediaplane.ProbeReply
	// ownedCount is the number of owned sessions at the latest checks.
	ownedCount int
}

type partitionKey struct {
	key         mediaplane.RoomKey
	workerIndex int
}

type workerRoom struct {
	partitionKey

	isStandby, isChecking bool
	sessions              sorted.Map[protocol.MemberID, *workerSession]
	relay                 relayModel
	// promotionTime is when the cost of the room's promotion has been paid, or 0.
	promotionTime eventloop.Time
}

// hasClient reports whether r is a section of the room of client.
func (r *workerRoom) hasClient(client *Client) bool {
	name, _ := schema.ParseSectionName(r.key.Name)
	return name == client.Claims.Room
}

type workerSession struct {
	mediaplane.PutSession
	reported mediaplane.PathChanged
	hasKeys  bool
	// mediaTime is when the client last sent media to this node.
	mediaTime     eventloop.Time
	isUnreachable bool
	lossRate      float64
	// client is the one that knows the ICE username clientUsername. It saves a lookup for each check.
	client         *Client
	clientUsername string
	responseTime   eventloop.Time
	// isForwarding means that the node owned the room at mediaTime.
	isForwarding bool
}

func newWorkers(i *instance, count int) *Workers {
	w := &Workers{
		instance: i, opened: map[partitionKey]bool{},
		totals: make([]mediaplane.ProbeReply, count), EgressLimits: make([]bwe.Bitrate, count),
	}
	i.loop.RunEvery(mediaRoundTrip, func() {
		startTime := time.Now()
		w.runChecks()
		i.workerTime += time.Since(startTime)
	})
	return w
}

// GetCount implements mediaplane.Workers.
func (w *Workers) GetCount() int { return len(w.totals) }

// ListEligible implements mediaplane.Workers.
func (w *Workers) ListEligible(string) (workerIndexes []int) {
	for index := range w.totals {
		workerIndexes = append(workerIndexes, index)
	}
	return workerIndexes
}

// CountSessions returns each worker's number of standby or owned sessions.
func (w *Workers) CountSessions(isStandby bool) []int {
	counts := make([]int, len(w.totals))
	for _, room := range w.rooms {
		if room.isStandby == isStandby {
			counts[room.workerIndex] += room.sessions.GetCount()
		}
	}
	return counts
}

// HasSession reports whether the node, as owner or standby, could send media to client.
func (w *Workers) HasSession(client *Client) bool {
	return slices.ContainsFunc(w.rooms, func(room *workerRoom) bool {
		return room.hasClient(client) && room.sessions.Get(client.MemberID) != nil
	})
}

// GetForwardedSources returns the sources that the node forwards from client, or would after a takeover.
func (w *Workers) GetForwardedSources(client *Client) protocol.Publishing {
	for _, room := range w.rooms {
		if session := room.sessions.Get(client.MemberID); session != nil && room.hasClient(client) {
			return session.Publishing
		}
	}
	return protocol.Publishing{}
}

// ReportIgnoredNomination emits mediaplane.NominationIgnored for the session of client.
func (w *Workers) ReportIgnoredNomination(client *Client) {
	for _, room := range w.rooms {
		if session := room.sessions.Get(client.MemberID); session != nil && room.hasClient(client) {
			w.emit(mediaplane.NominationIgnored{Key: session.Key})
		}
	}
}

// GetLongestStall implements mediaplane.Workers.
func (w *Workers) GetLongestStall(now eventloop.Time) time.Duration {
	if w.IsHung {
		return now.Sub(w.progressTime)
	}
	return 0
}

// Send implements mediaplane.Workers.
func (w *Workers) Send(workerIndex int, command mediaplane.Command) {
	if w.IsHung {
		return
	}
	switch command := command.(type) {
	case mediaplane.OpenRoom:
		partition := partitionKey{command.Room, workerIndex}
		if w.opened[partition] {
			w.instance.process.cluster.t.Fatalf("room %v is opened twice", command.Room)
		}
		w.opened[partition] = true
		w.rooms = append(w.rooms, &workerRoom{partitionKey: partition, isStandby: command.IsStandby})
	case mediaplane.PromoteRoom:
		room := w.getRoom(workerIndex, command.Room)
		room.isStandby = false
		w.instance.chargeCPUTime(time.Duration(room.sessions.GetCount()) * promotionCost)
		room.promotionTime = w.instance.loop.Now().Add(w.instance.getDuration(w.instance.sliceCost))
	case mediaplane.CloseRoom:
		room := w.getRoom(workerIndex, command.Room)
		w.rooms = slices.DeleteFunc(w.rooms, func(other *workerRoom) bool { return other == room })
	case mediaplane.CheckClients:
		w.getRoom(workerIndex, command.Room).isChecking = true
	case mediaplane.PutSession:
		sessions := &w.getRoom(workerIndex, command.Key.Room).sessions
		if session := sessions.Get(command.Key.MemberID); session != nil && session.Key == command.Key {
			session.PutSession = command
		} else {
			sessions.Put(command.Key.MemberID, &workerSession{PutSession: command})
		}
	case mediaplane.RemoveSession:
		w.getRoom(workerIndex, command.Key.Room).sessions.Delete(command.Key.MemberID)
	case mediaplane.MeasurePath:
		if session := w.getRoom(workerIndex, command.Key.Room).sessions.Get(command.Key.MemberID); session != nil {
			w.instance.loop.RunAfter(mediaplane.PathMeasurementDuration, func() { w.reportProbes(session) })
		}
	case mediaplane.SetSections:
		w.getRoom(workerIndex, command.Room).relay.others = command.Topology.Others
	case mediaplane.SendRelayProbe:
		c := w.instance.process.cluster
		target := c.nodesByRelayAddress[command.Address]
		c.enqueue(w.instance.process, target, func() {
			if target.instance.isAlive() && !target.isRelayBlockedFrom(w.instance.process) {
				target.Workers.emit(mediaplane.RelayProbeReceived{SourceRoute: command.SourceRoute})
			}
		})
	case mediaplane.QueryStats:
		stats := forwarder.ParticipantStats{RTTMillis: mediaRoundTrip.Milliseconds()}
		if session := w.getRoom(workerIndex, command.Key.Room).sessions.Get(command.Key.MemberID); session != nil {
			stats.DownlinkLossRate = w.getLossRate(session)
		}
		w.emit(mediaplane.SessionStats{Key: command.Key, RequestID: command.RequestID, Stats: stats})
	case mediaplane.Probe:
		reply := w.totals[workerIndex]
		reply.WorkerIndex, reply.Sequence, w.EgressLimits[workerIndex] = workerIndex, command.Sequence, command.EgressShare.ReceiverLimit
		if w.ProbeDelay > 0 {
			w.instance.loop.RunAfter(w.ProbeDelay, func() { w.emit(reply) })
		} else {
			w.emit(reply)
		}
	}
}

func (w *Workers) getRoom(workerIndex int, key mediaplane.RoomKey) *workerRoom {
	index := slices.IndexFunc(w.rooms, func(room *workerRoom) bool { return room.partitionKey == partitionKey{key, workerIndex} })
	if index < 0 {
		w.instance.process.cluster.t.Fatalf("%s has a command for room %v, which is not open", w.instance.process.Address, key)
	}
	return w.rooms[index]
}

func (w *Workers) emit(event mediaplane.Event) {
	_, isProbeReply := event.(mediaplane.ProbeReply)
	w.instance.postInput(input{func() { w.instance.process.Node.HandleEvent(event) }, isProbeReply})
}

func (w *Workers) runChecks() {
	if w.IsHung {
		return
	}
	w.progressTime = w.instance.loop.Now()
	for index := range w.totals {
		w.totals[index].EgressDemands, w.totals[index].Backlog = nil, w.Backlog
	}
	w.ownedCount = 0
	for _, room := range w.rooms {
		w.checkRelay(room)
		for _, session := range room.sessions.ListValues() {
			w.checkSession(room, session)
			if totals := &w.totals[room.workerIndex]; !room.isStandby {
				w.ownedCount++
				totals.BusyTime += time.Duration(w.CPUPerSession * float64(mediaRoundTrip))
				egress := cmp.Or(w.EgressByRoom[room.key.Name], w.EgressPerSession)
				totals.BytesOut += uint64(egress.GetBytes(mediaRoundTrip))
				totals.EgressDemands = append(totals.EgressDemands, egress)
			}
		}
	}
}

func (w *Workers) checkSession(room *workerRoom, session *workerSession) {
	process, now := w.instance.process, w.instance.loop.Now()
	for _, generation := range slices.Backward(session.ICE) {
		if session.client == nil || session.clientUsername != generation.LocalUsername {
			session.client, session.clientUsername = process.cluster.clientsByUsername[generation.LocalUsername], generation.LocalUsername
		}
		client := session.client
		if generation.RemoteUsername == "" || client == nil || process.IsMediaBlocked || slices.Contains(process.BlockedClients, client) || !client.canReach(session.Key) ||
			client.IgnoresOwner && !room.isStandby {
			continue
		}
		w.totals[room.workerIndex].PacketsIn++
		if !room.isStandby {
			w.totals[room.workerIndex].RTPPacketsOut++
		}
		if process.IsEgressBlocked {
			continue
		}
		session.responseTime = now
		w.totals[room.workerIndex].CheckResponses++
		if room.isChecking {
			room.isChecking = false
			w.emit(mediaplane.ClientsResponded{Room: room.key, MemberID: session.Key.MemberID})
		}
		state := mediaplane.PathChecked
		if !room.isStandby && !generation.IsNominationHeld {
			state = mediaplane.PathNominated
		}
		if !room.isStandby && !client.receiveMedia(process, room.key.Epoch) {
			break
		}
		w.reportPath(session, generation.Generation, state)
		session.mediaTime, session.isForwarding = now, !room.isStandby
		w.reportPresence(session, false)
		if state == mediaplane.PathNominated && !session.hasKeys {
			session.hasKeys = true
			if session.Replica == nil {
				w.instance.chargeCPUTime(mediaHandshakeCost)
			}
			replica := &mediaplane.Replica{KeyingMaterial: []byte{1}}
			replica.Media.HasInput, replica.Media.RTT = true, client.ReportedRoundTrip
			w.emit(mediaplane.ReplicaChanged{Key: session.Key, Replica: replica})
		}
		return
	}
	if now.Sub(session.mediaTime) > offlineTimeout {
		w.reportPresence(session, true)
	}
	if session.responseTime != 0 && now.Sub(session.responseTime) > pathTimeout {
		w.reportPath(session, session.reported.Generation, mediaplane.PathLost)
	}
}

func (w *Workers) reportPresence(session *workerSession, isUnreachable bool) {
	if session.hasKeys && (session.isUnreachable != isUnreachable || session.lossRate != w.getLossRate(session)) {
		session.isUnreachable, session.lossRate = isUnreachable, w.getLossRate(session)
		replica := &mediaplane.Replica{KeyingMaterial: []byte{1}}
		replica.Media.HasInput, replica.Media.IsUnreachable, replica.Media.LossRate = true, isUnreachable, session.lossRate
		replica.Media.IsOffline = isUnreachable
		w.emit(mediaplane.ReplicaChanged{Key: session.Key, Replica: replica})
	}
}

func (w *Workers) getLossRate(session *workerSession) float64 {
	if session.client == nil {
		return 0
	}
	return min(1, w.instance.process.MediaLoss+session.client.MediaLoss)
}

func (w *Workers) reportProbes(session *workerSession) {
	result := mediaplane.PathMeasured{Key: session.Key}
	for range mediaplane.PathProbeCount {
		if w.instance.loop.Now().Sub(session.responseTime) > mediaRoundTrip || w.instance.process.cluster.random.Float64() < w.getLossRate(session) {
			result.LostCount++
		}
	}
	w.emit(result)
}

func (w *Workers) reportPath(session *workerSession, generation uint32, state mediaplane.PathState) {
	if event := (mediaplane.PathChanged{Key: session.Key, Generation: generation, State: state}); event != session.reported {
		session.reported = event
		w.emit(event)
	}
}

// ListEgressDemands returns the demands of the receivers of each worker.
func (w *Workers) ListEgressDemands() (demands [][]bwe.Bitrate) {
	for _, totals := range w.totals {
		demands = append(demands, slices.Clone(totals.EgressDemands))
	}
	return demands
}
