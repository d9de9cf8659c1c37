package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/protocol"
)

func TestLateViewerOnANewWorkerGetsAnIdleScreen(t *testing.T) {
	call := newSpreadCall(t)
	screen := startScreenUntil(call.selectPartition(0), 3*time.Second)
	call.loop.RunFor(5 * time.Second)
	call.partitions[1] = forwarder.NewEngine(call.loop).NewRoom(forwarder.RoomConfig{
		Epoch: testEpoch, HandleSpeakers: func(protocol.Speakers) {},
		SendRelay: func(batch *forwarder.RelayBatch) {
			call.loop.RunAfter(4*time.Millisecond, func() { call.partitions[0].HandleRelay(2, batch) })
		},
	})
	call.partitions[1].Spread(true)
	viewer := call.selectPartition(1).addScreenReceiver(screen, goodLink)
	call.loop.RunFor(10 * time.Second)
	expectLastPicture(t, viewer, screen)
}

func TestFirstViewerOfANewSectionGetsAnIdleScreen(t *testing.T) {
	call := &sectionCall{testCall: newTestCall(t)}
	openSection := func(index int) {
		call.owners = append(call.owners, call.addNode(relay.Section{Endpoint: relay.Endpoint{Index: index}}, call.loop))
	}
	openSection(0)
	screen := startScreenUntil(call.selectSection(0), 3*time.Second)
	call.loop.RunFor(5 * time.Second)
	openSection(1)
	call.announceSender(0, screen, allSources)
	viewer := call.selectSection(1).addScreenReceiver(screen, goodLink)
	call.loop.RunFor(10 * time.Second)
	expectLastPicture(t, viewer, screen)
}

func TestViewerGetsTheSlideThatChangedDuringItsTakeover(t *testing.T) {
	call := newSectionCall(t, "a", "b")
	screen := call.announceSender(0, startScreenUntil(call.selectSection(0), 3*time.Second), allSources)
	viewer := call.selectSection(1).addScreenReceiver(screen, goodLink)
	call.loop.RunFor(2500 * time.Millisecond)
	replica := viewer.participant.GetReplica()
	call.owners[1].isDown = true
	call.loop.RunFor(3 * time.Second)
	moved := call.replaceOwner(1).addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica})
	moved.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{{Track: replica.Tiles[0].Track, Height: 180}}})
	call.loop.RunFor(10 * time.Second)
	expectLastPicture(t, moved, screen)
}
