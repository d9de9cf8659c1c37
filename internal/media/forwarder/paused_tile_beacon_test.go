package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// countListingBeacons pauses one of a receiver's two tiles by a collapse of its link. Of the beacons
// in the next 2.5 s that were sent during the pause, it returns how many list that tile, and how many do not.
func countListingBeacons(t *testing.T, isNodeLossy bool) (listedCount, unlistedCount int) {
	const collapseDelay = 8 * time.Second
	call, link := newTestCall(t), goodLink
	link.Rate = scenario.RateSchedule{link.Rate[0], {At: collapseDelay, Rate: 225_000}}
	receiver := call.addClient(clientConfig{capabilities: profile.Capabilities{HasBeacon: true}, up: goodLink, down: link})
	receiver.ignoresReferences = true
	var subscription protocol.Subscription
	var senders []beacon.Sender
	for range testSlotCount {
		id := call.addSender(uplink.Config{}, goodLink).id
		subscription.Tiles = append(subscription.Tiles, protocol.Tile{Track: protocol.Track{MemberID: id, Source: protocol.SourceCamera}, Height: 180})
		senders = append(senders, beacon.Sender{MemberID: id, Publishing: protocol.Publishing{Camera: true}})
	}
	receiver.participant.SetSubscription(subscription)
	var lossTime eventloop.Time
	call.loop.RunEvery(50*time.Millisecond, func() {
		term := beacon.Term{End: call.loop.Now()}
		call.room.SetProof(beacon.Proof{Ownership: []beacon.Term{term}, Roster: term, Senders: senders, LossTime: lossTime})
	})
	if call.loop.RunFor(collapseDelay); isNodeLossy {
		lossTime = call.loop.Now()
	}
	receiver.interceptDownlink = func(data []byte) {
		var packet rtppacket.Packet
		var message beacon.Beacon
		isPaused := func(tile protocol.TileState) bool { return tile.Paused != "" }
		tiles := receiver.slots.Tiles
		if packet.Parse(data) != nil || isPaused(tiles[0]) == isPaused(tiles[1]) {
			return
		}
		if _, kind, _ := profile.ParseSSRC(packet.SSRC); kind != profile.StreamBeacon || message.Parse(packet.Payload) != nil {
			return
		}
		if slot := uint8(tiles[slices.IndexFunc(tiles, isPaused)].Slot); slices.Contains(message.Tiles, beacon.Tile{slot, slot}) {
			listedCount++
		} else {
			unlistedCount++
		}
	}
	call.loop.RunFor(2500 * time.Millisecond)
	return listedCount, unlistedCount
}

// The node knows only which frames it has sent. An unlisted tile would raise the client's watermark past lost ones.
func TestBeaconListsAPausedTileOnlyAfterALossOfTheNode(t *testing.T) {
	if listedCount, unlistedCount := countListingBeacons(t, true); listedCount == 0 || unlistedCount > 0 {
		t.Errorf("after a loss of the node: %d beacons list the tile and %d do not, expected all to", listedCount, unlistedCount)
	}
	if listedCount, unlistedCount := countListingBeacons(t, false); listedCount > 0 || unlistedCount == 0 {
		t.Errorf("without that loss: %d beacons list the tile and %d do not, expected none to", listedCount, unlistedCount)
	}
}
