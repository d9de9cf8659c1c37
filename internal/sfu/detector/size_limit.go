package detector

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A node whose network has a wrong MTU carries audio and checks, and no video. A client exchanges large packets only with
// its owner, so no standby's path can be compared. The evidence is that independent clients lose them at the same time.
const (
	// largePacketTimeout without a large packet on any client's path permits a suspicion.
	largePacketTimeout = 600 * time.Millisecond
	// A suspicion may be a fault after sizeFaultDelay. The rooms move sizeMoveDelay later, by
	// when peers have reported the same.
	// Both count toward the video deadline.
	sizeFaultDelay, sizeMoveDelay = 400 * time.Millisecond, 200 * time.Millisecond
	// Each client whose video passes requires affectedPerWorkingClient affected ones, up to maxRequiredAffectedCount.
	// A static picture needs no large packet, so on a large node some video always passes.
	affectedPerWorkingClient, maxRequiredAffectedCount = 3, 8
	// ipv6SiteBits is the prefix length that a site usually gets.
	ipv6SiteBits = 48
)

// sizeSuspicion is the state of a direction in which the node's paths seem to carry no large packets.
type sizeSuspicion struct {
	// startTime is 0 while there is no suspicion, and lastTime is when there last was one.
	startTime, lastTime eventloop.Time
}

// RoomSizeLimit is a room's part in that.
type RoomSizeLimit struct {
	// ownLimitTime is when its clients last had a limit although the room had just moved, or 0.
	ownLimitTime eventloop.Time
}

// SizeClient is the state of one connected client in one direction.
type SizeClient struct {
	Identity string
	Address  netip.Addr
	// IsLimited means that it loses only large packets, and HasWorkingVideo that its video passes.
	IsLimited, HasWorkingVideo bool
}

// SizeSurvey counts the clients of all rooms in one direction. The zero value is empty.
type SizeSurvey struct {
	// identities holds the affected clients, of which those of one site count once.
	identities                                      map[string]bool
	sites                                           map[netip.Prefix]bool
	workingCount, mediaRoomCount, affectedRoomCount int
}

// AddRoom counts the clients of room, and returns true if some are affected. None is while a limit that has
// outlasted a move of the room recurs within MoveCooldown, even in new sessions.
func (s *SizeSurvey) AddRoom(now eventloop.Time, room *RoomSizeLimit, hasJustMoved bool, clients []SizeClient) (isAffected bool) {
	if len(clients) > 0 {
		s.mediaRoomCount++
	}
	for _, client := range clients {
		if client.IsLimited {
			isAffected = true
		} else if client.HasWorkingVideo {
			s.workingCount++
		}
	}
	if !isAffected {
		return false
	}
	if hasJustMoved || room.ownLimitTime != 0 && now.Sub(room.ownLimitTime) < MoveCooldown {
		room.ownLimitTime = now
		return false
	}
	if s.affectedRoomCount++; s.identities == nil {
		s.identities, s.sites = map[string]bool{}, map[netip.Prefix]bool{}
	}
	for _, client := range clients {
		if site, isPublic := getSite(client.Address); client.IsLimited && (!isPublic || !s.sites[site]) {
			s.identities[client.Identity], s.sites[site] = true, true
		}
	}
	return true
}

// getSite returns the prefix whose clients may share a link. Clients that share an address which is not public
// come through a proxy in the node's own network.
func getSite(address netip.Addr) (site netip.Prefix, isPublic bool) {
	address = address.Unmap()
	site, _ = address.Prefix(min(address.BitLen(), ipv6SiteBits)) // Fails only for a length beyond the address's.
	return site, address.IsGlobalUnicast() && !address.IsPrivate()
}

// NeedsSizeSurvey reports whether the node's latest large packet, at largePacketTime, is old enough for a suspicion.
func (p *MediaPath) NeedsSizeSurvey(largePacketTime eventloop.Time) bool {
	return p.loop.Now().Sub(largePacketTime) >= largePacketTimeout
}

// SizeVerdict concerns the affected rooms of a survey.
type SizeVerdict struct {
	// StartTime is that of the suspicion.
	StartTime eventloop.Time
	isMoveDue bool
}

// ShouldMoveTo reports whether those rooms move now to a healthy standby with load. It must
// not be full or have the same suspicion.
func (v SizeVerdict) ShouldMoveTo(load wire.Load) bool {
	return v.isMoveDue && !load.HasSizeSuspicion && load.GetFreeCount() >= 0
}

// AdvanceSizeSuspicion takes the state of direction on every tick. survey is empty if none was needed or possible.
func (p *MediaPath) AdvanceSizeSuspicion(direction forwarder.Direction, largePacketTime eventloop.Time, survey *SizeSurvey) (verdict SizeVerdict, isSuspected bool) {
	suspicion, now := &p.sizeSuspicions[direction], p.loop.Now()
	if !p.NeedsSizeSurvey(largePacketTime) && p.fault.kind == wire.FaultSizeLimit && p.fault.direction == direction {
		p.endFault()
	}
	if len(survey.identities) < max(MinAffectedCount, min(affectedPerWorkingClient*survey.workingCount, maxRequiredAffectedCount)) {
		suspicion.startTime = 0
		return verdict, false
	}
	suspicion.startTime, suspicion.lastTime = cmp.Or(suspicion.startTime, now), now
	age := now.Sub(suspicion.startTime)
	// The node has the fault if several rooms, and most of those with media, are affected.
	if survey.affectedRoomCount >= MinAffectedCount && 2*survey.affectedRoomCount > survey.mediaRoomCount && age >= sizeFaultDelay {
		p.reportSizeFault(direction)
	}
	return SizeVerdict{StartTime: suspicion.startTime, isMoveDue: age >= sizeFaultDelay+sizeMoveDelay}, true
}

func (p *MediaPath) reportSizeFault(direction forwarder.Direction) {
	fault, now := &p.fault, p.loop.Now()
	if !p.HasFault() && !p.isRefuted[wire.FaultSizeLimit] {
		p.logger.Error("large packets between this node and its clients are lost, and small ones are not; check the MTU of its network",
			"inbound", direction == forwarder.DirectionUplink)
		*fault = mediaFault{startTime: now, kind: wire.FaultSizeLimit, direction: direction}
	}
	if fault.kind == wire.FaultSizeLimit {
		fault.expiryTime = now.Add(faultLifetime)
	}
}

// HasSizeSuspicion reports whether the node has had one within faultLifetime, and no large packet since.
func (p *MediaPath) HasSizeSuspicion(getLargePacketTime func(forwarder.Direction) eventloop.Time) bool {
	for direction := range forwarder.DirectionCount {
		if last := p.sizeSuspicions[direction].lastTime; last > getLargePacketTime(direction) && p.loop.Now().Sub(last) < faultLifetime {
			return true
		}
	}
	return false
}
