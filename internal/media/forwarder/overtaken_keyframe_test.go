package forwarder_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// If Replica.SendTime is 0, getKeyframeHoldDeadline holds no keyframe that follows the replica, so only wasOvertakenBeforeTakeover refuses it.
func TestOvertakenKeyframeDoesNotRewindIfTheReplicaHasNoSendTime(t *testing.T) {
	call := newSpreadCall(t)
	sender := call.selectPartition(0).addSender(uplink.Config{}, goodLink)
	previous := call.addReceiver(sender.testClient, 360, goodLink, allCapabilities)
	call.loop.RunFor(3 * time.Second)
	senderReplica := sender.participant.GetReplica()
	senderReplica.SendTime = 0
	call.loop.RunFor(3 * time.Second)

	lowestSSRC := sender.getLowestCameraSSRC()
	sender.interceptRTP = func(data []byte) []byte {
		if binary.BigEndian.Uint32(data[8:]) != lowestSSRC {
			return data
		}
		delayed := slices.Clone(data)
		call.loop.RunAfter(300*time.Millisecond, func() { sender.sendPacket(sender.up, stampSendTime(t, delayed, call.loop.Now())) })
		return nil
	}
	sender.sender.HandleRTCP(rtppacket.AppendPLI(nil, 1, lowestSSRC))
	call.loop.RunFor(250 * time.Millisecond)

	receiverReplica, shown := previous.participant.GetReplica(), slices.Clone(previous.pictures)
	call = call.addPartitions()
	call.selectPartition(0)
	sender.restoreReplica(senderReplica, protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.SetConnected(true)
	receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &receiverReplica})
	receiver.subscribe(sender.testClient, 180)
	expectNoRewind(t, append(shown, receiver.collectPictures(time.Second)...))
	receiver.expectLayer(time.Second, 0, frameRate-1)
}
