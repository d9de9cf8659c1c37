package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/session"
)

const (
	// An owner compares its paths with the standbys' when it loses minSuspiciousLoss of all that it sends, or half of its clients do in either direction.
	minSuspiciousLoss = 0.09
	// minLostCount, in one maintenanceInterval, keeps the loss of calls that have ended from counting.
	minLostCount = 0.5
	// maxMeasuredCount is the number of clients in one round.
	maxMeasuredCount = 16
	// A path is worse than another if it loses minExcessLoss probes more than twice as many. That holds for 96% of paths with 25% loss.
	minExcessLoss = 4
	// confirmationCount rounds in a row must find a fault. One round can meet a burst of loss, or the end of a client's outage.
	confirmationCount = 2
	// roundTimeout allows for the standbys' reports, and roundInterval is the pause after a round that needs no confirmation.
	roundTimeout  = mediaplane.PathMeasurementDuration + 1500*time.Millisecond
	roundInterval = 5 * time.Second
	// From maxComparedDemand of its CPU, a node's own load can cause loss, and its rooms would overload the standbys too.
	maxComparedDemand = 0.85
)

// pathComparison measures, in rounds, whether this node loses more probes to clients than other nodes do.
// An owner compares itself with its standbys. A node that has lost its rooms measures the clients for which it stands by.
type pathComparison struct {
	node *Node
	// isSuspected selects the second kind of round.
	isSuspected bool
	// samples are those of the running round, which ends at dueTime. Otherwise the next may start then.
	samples []*pathSample
	dueTime eventloop.Time
	// faultCount counts the latest rounds in a row that have found a fault, and clearCount all others.
	faultCount, clearCount int
}

// pathSample holds the lost probes of this node and of another to one client. A count is -1 until it is reported.
type pathSample struct {
	key, otherKey             mediaplane.SessionKey
	identity                  string
	lostCount, otherLostCount int
}

func (s *pathSample) isPending() bool { return s.lostCount < 0 || s.otherLostCount < 0 }

func (c *pathComparison) advance() {
	n, now := c.node, c.node.loop.Now()
	if n.mayLoseMediaToLoad() {
		c.samples, c.faultCount = nil, 0
		return
	}
	if isSuspected := n.hasMediaFault() || n.hasLostRoomsInSilence(); isSuspected != c.isSuspected {
		c.samples, c.faultCount, c.isSuspected = nil, 0, isSuspected
	}
	if len(c.samples) > 0 && (now >= c.dueTime || !slices.ContainsFunc(c.samples, (*pathSample).isPending)) {
		c.finishRound()
	}
	if len(c.samples) > 0 || now < c.dueTime {
		return
	}
	if c.isSuspected {
		c.measureStandbyPaths()
	} else if n.workers.GetUsage().LostCount > max(minSuspiciousLoss*n.workers.GetUsage().ReportedCount, minLostCount) || n.areMostClientsLossy() {
		c.measureOwnedPaths()
	}
	if len(c.samples) > 0 {
		c.dueTime = now.Add(roundTimeout)
	} else {
		c.faultCount = 0
	}
}

func (n *Node) mayLoseMediaToLoad() bool {
	return n.monitor.IsStalling() || n.isSaturated() || n.workers.GetUsage().CPUDemand > maxComparedDemand
}

func isLossy(replica *mediaplane.Replica) bool {
	return replica.Media.IsUnreachable || max(replica.Media.LossRate, replica.Media.UplinkLossRate) >= minSuspiciousLoss
}

func (n *Node) areMostClientsLossy() bool {
	lossyCount, connectedCount := 0, 0
	for _, r := range n.rooms.ListValues() {
		for _, m := range r.members.ListValues() {
			if replica := m.state.Session.Replica; replica != nil && m.isConnected() {
				if connectedCount++; isLossy(replica) {
					lossyCount++
				}
			}
		}
	}
	return lossyCount >= minAffectedCount && 2*lossyCount >= connectedCount
}

// selectAcrossRooms returns up to maxMeasuredCount elements of rooms, one of each room in turn, so that a large room does not decide alone.
func selectAcrossRooms[T any](rooms [][]T) (selected []T) {
	for index := range maxMeasuredCount {
		for _, room := range rooms {
			if index < len(room) && len(selected) < maxMeasuredCount {
				selected = append(selected, room[index])
			}
		}
	}
	return selected
}

func (c *pathComparison) measureOwnedPaths() {
	type candidate struct {
		member *member
		link   *standbyLink
	}
	var rooms [][]candidate
	for _, r := range c.node.rooms.ListValues() {
		links := slices.DeleteFunc(slices.Clone(r.standbys), func(link *standbyLink) bool { return !link.isLive() || link.peer.Load.HasMediaFault })
		if len(links) == 0 || r.hasJustMoved() {
			continue
		}
		// The standbys take turns, since one may have the same fault.
		link := links[c.clearCount%len(links)]
		var candidates []candidate
		for _, m := range r.members.ListValues() {
			if m.isConnected() && link.canReach(m) {
				candidates = append(candidates, candidate{m, link})
			}
		}
		rooms = append(rooms, candidates)
	}
	selection := selectAcrossRooms(rooms)
	if len(selection) < minAffectedCount {
		return
	}
	for _, selected := range selection {
		m := selected.member
		sample := c.addSample(m.room.key, &m.state)
		sample.otherKey, sample.otherLostCount = sample.key, -1
		sample.otherKey.Room.Epoch = selected.link.Epoch
		c.node.send(selected.link.Address, &wire.Envelope{PathRequest: &mediaplane.MeasurePath{Key: sample.otherKey}})
	}
}

// measureStandbyPaths takes clients whose media their owner exchanges with little loss.
func (c *pathComparison) measureStandbyPaths() {
	type candidate struct {
		room  *standbyRoom
		state *wire.MemberState
	}
	var rooms [][]candidate
	for _, s := range c.node.standbyRooms.ListValues() {
		var candidates []candidate
		// A stateful firewall admits the earlier members.
		for _, state := range slices.Backward(s.members.ListValues()) {
			if replica := state.Session.Replica; replica != nil && s.isCheckable(state) && !isLossy(replica) {
				candidates = append(candidates, candidate{s, state})
			}
		}
		rooms = append(rooms, candidates)
	}
	for _, selected := range selectAcrossRooms(rooms) {
		c.addSample(selected.room.key, selected.state)
	}
}

func (c *pathComparison) addSample(room mediaplane.RoomKey, state *wire.MemberState) *pathSample {
	sample := &pathSample{key: session.NewKey(room, state), identity: state.Record.Identity, lostCount: -1}
	c.samples = append(c.samples, sample)
	c.node.workers.SendCommand(mediaplane.MeasurePath{Key: sample.key})
	return sample
}

func (c *pathComparison) finishRound() {
	n, now := c.node, c.node.loop.Now()
	samples := slices.DeleteFunc(c.samples, (*pathSample).isPending)
	worseIdentities, worseCount, silentCount := map[string]bool{}, 0, 0
	for _, sample := range samples {
		if sample.lostCount >= 2*sample.otherLostCount+minExcessLoss {
			worseIdentities[sample.identity] = true
			worseCount++
		}
		if sample.lostCount == mediaplane.PathProbeCount {
			silentCount++
		}
	}
	c.samples, c.dueTime = nil, now.Add(roundInterval)
	if len(worseIdentities) < minAffectedCount || 2*worseCount <= len(samples) {
		c.faultCount, c.clearCount = 0, c.clearCount+1
		if 2*worseCount < len(samples) && n.hasMediaFault() && !n.mediaFault.hasSizeLimit && now.Sub(n.mediaFault.startTime) >= minFaultDuration {
			n.endMediaFault()
		}
	} else if c.faultCount++; c.faultCount < confirmationCount {
		c.dueTime = now
	} else {
		n.reportMediaFault(2*silentCount > len(samples))
	}
}

func (c *pathComparison) handleResult(result mediaplane.PathMeasured) {
	for _, sample := range c.samples {
		switch result.Key {
		case sample.key:
			sample.lostCount = result.LostCount
		case sample.otherKey:
			sample.otherLostCount = result.LostCount
		}
	}
}

// handlePathMeasured takes a worker's result, which a standby also passes to the owner.
func (n *Node) handlePathMeasured(result mediaplane.PathMeasured) {
	n.pathComparison.handleResult(result)
	if s := n.getStandbyRoom(result.Key.Room); s != nil {
		n.send(s.owner.Address, &wire.Envelope{PathReport: &result})
	}
}

func (n *Node) handlePathRequest(request mediaplane.MeasurePath) {
	if s := n.getStandbyRoom(request.Key.Room); s != nil {
		s.sendCommand(request)
	}
}
