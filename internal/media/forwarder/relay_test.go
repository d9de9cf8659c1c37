package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// spreadCall is a room of three partitions. Set room to one of them to add clients there.
type spreadCall struct {
	*testCall

	partitions [3]*forwarder.Room
	batchCount int
	// speakers holds each partition's latest report.
	speakers [3]protocol.Speakers
}

func newSpreadCall(t *testing.T) *spreadCall { return newTestCall(t).addPartitions() }

func (c *testCall) addPartitions() *spreadCall {
	call := &spreadCall{testCall: c}
	for index := range call.partitions {
		call.partitions[index] = forwarder.NewEngine(call.loop).NewRoom(forwarder.RoomConfig{
			Epoch:          testEpoch,
			HandleSpeakers: func(speakers protocol.Speakers) { call.speakers[index] = speakers },
			SendRelay: func(batch *forwarder.RelayBatch) {
				call.batchCount++
				for otherIndex, other := range call.partitions {
					if otherIndex != index {
						call.loop.RunAfter(4*time.Millisecond, func() { other.HandleRelay(index, batch) })
					}
				}
			},
		})
		call.partitions[index].Spread(index > 0)
	}
	return call
}

func (c *spreadCall) selectPartition(index int) *testCall {
	c.room = c.partitions[index]
	return c.testCall
}

func TestRemoteTilesGetTheirLayersFromOneSender(t *testing.T) {
	call := newSpreadCall(t)
	sender := call.selectPartition(0).addSender(uplink.Config{}, goodLink)
	// The unwatched upper layers stop meanwhile.
	call.loop.RunFor(5 * time.Second)
	small := call.selectPartition(1).addReceiver(sender.testClient, 180, goodLink, allCapabilities)
	large := call.selectPartition(2).addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	call.loop.RunFor(5 * time.Second)
	small.expectLayer(time.Second, 0, 28)
	large.expectLayer(time.Second, 2, 28)
	sender.participant.SetPublishing(protocol.Publishing{})
	call.loop.RunFor(2 * time.Second)
	if actual := large.slots.Tiles[0].Paused; actual != protocol.PauseSender {
		t.Errorf("pause reason after the camera is off: expected %q, actual %q", protocol.PauseSender, actual)
	}
}

func TestSenderRejoinsInAnotherPartition(t *testing.T) {
	call := newSpreadCall(t)
	sender := call.selectPartition(0).addSender(uplink.Config{}, goodLink)
	receivers := []*testClient{
		call.selectPartition(1).addReceiver(sender.testClient, 360, goodLink, allCapabilities),
		call.selectPartition(2).addReceiver(sender.testClient, 360, goodLink, allCapabilities),
	}
	call.loop.RunFor(4 * time.Second)
	sender.up.Close()
	sender.interceptRTP, sender.dropsRTCP = func([]byte) []byte { return nil }, true
	sender.participant.Remove()
	call.members = int(sender.id) - 1
	call.selectPartition(1).addSender(uplink.Config{}, goodLink)
	call.loop.RunFor(5 * time.Second)
	for _, receiver := range receivers {
		receiver.expectLayer(time.Second, 1, 28)
	}
}

func TestLoudestSpeakersAreChosenAcrossPartitions(t *testing.T) {
	call := newSpreadCall(t)
	levels := []uint8{55, 45, 25, 35, 127}
	var speakers []*testClient
	for index := range levels {
		speakers = append(speakers, call.selectPartition(index%3).addSpeaker(&levels[index], goodLink))
	}
	speakers[4].expectAudio(2, 3, 4)
	speakers[2].expectAudio(1, 2, 4)
	if call.speakers[0].Dominant != 3 || call.speakers[1].Active != nil || call.speakers[2].Active != nil {
		t.Errorf("expected only partition 0 to report, with member 3 dominant, actual %+v", call.speakers)
	}
	for index := range levels {
		levels[index] = 127
	}
	call.loop.RunFor(7 * time.Second)
	call.batchCount = 0
	if call.loop.RunFor(time.Second); call.batchCount != 0 {
		t.Errorf("batches in a second of silence: expected 0, actual %d", call.batchCount)
	}
}
