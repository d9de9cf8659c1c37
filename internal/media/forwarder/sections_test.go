package forwarder_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func TestSectionsGetOnlyTheLayersThatTheyShow(t *testing.T) {
	call := newSectionCall(t, "a", "a", "a", "a")
	sender := call.addCamera(0)
	small, large := call.addViewer(1, sender, 180), call.addViewer(2, sender, 720)
	call.loop.RunFor(8 * time.Second)
	small.expectLayer(time.Second, 0, 28)
	large.expectLayer(time.Second, 2, 28)
	large.expectAudio(sender.id)
	actual := call.measureTraffic(time.Second)[0]
	if actual[1] > 350*bwe.Kbps || actual[2] < 2*bwe.Mbps || actual[3] > 120*bwe.Kbps {
		t.Errorf("expected the lowest layer, every layer and only audio, actual bitrates %v", actual[1:])
	}
	small.subscribe(sender.testClient, 720)
	call.loop.RunFor(4 * time.Second)
	small.expectLayer(time.Second, 2, 28)
}

func TestEveryCodecCrossesSections(t *testing.T) {
	for _, video := range []codec.Video{codec.VP8, codec.VP9, codec.H264} {
		call := newSectionCall(t, "a", "b")
		sender := call.selectSection(1).addSender(uplink.Config{Camera: uplink.VideoConfig{Codec: video}}, newLink(8*bwe.Mbps, 0.01))
		viewer := call.addViewer(0, call.announceSender(1, sender, cameraAndVoice), 360)
		call.loop.RunFor(10 * time.Second)
		viewer.expectLayer(2*time.Second, 1, 26)
	}
}

func TestUpperLayerResumesAfterItsSequenceNumbersHaveWrapped(t *testing.T) {
	call := newSectionCall(t, "a", "a")
	sender := call.addCamera(0)
	call.addViewer(0, sender, 720)
	viewer := call.addViewer(1, sender, 720)
	call.loop.RunFor(8 * time.Second)
	viewer.subscribe(sender.testClient, 180)
	// The top layer has 180 packets a second.
	call.loop.RunFor(200 * time.Second)
	viewer.subscribe(sender.testClient, 720)
	call.loop.RunFor(5 * time.Second)
	viewer.expectLayer(time.Second, 2, 28)
}

func TestSourceCrossesToARegionOnceAndFansOutAsATree(t *testing.T) {
	call := newSectionCall(t, append([]string{"a"}, slices.Repeat([]string{"b"}, 10)...)...)
	sender := call.addCamera(0)
	var viewers []*testClient
	for index := range call.owners[1:] {
		viewers = append(viewers, call.addViewer(1+index, sender, 360))
	}
	call.loop.RunFor(8 * time.Second)
	for _, viewer := range viewers {
		viewer.expectLayer(300*time.Millisecond, 1, 26)
	}
	var copyCounts []int
	for _, bitrates := range call.measureTraffic(time.Second) {
		copyCounts = append(copyCounts, len(slices.DeleteFunc(bitrates, func(rate bwe.Bitrate) bool { return rate < 100*bwe.Kbps })))
	}
	if expected := []int{1, 6, 3, 0, 0, 0, 0, 0, 0, 0, 0}; !slices.Equal(copyCounts, expected) {
		t.Errorf("copies sent by each section: expected %v, actual %v", expected, copyCounts)
	}
}

func TestFailureOfANodeInBetweenLosesNoPicture(t *testing.T) {
	call := newSectionCall(t, "a", "b", "b")
	sender := call.addCamera(0)
	viewer := call.addViewer(2, sender, 360)
	call.loop.RunFor(8 * time.Second)
	keyPictureCount := sender.keyPictureCount
	call.loop.RunAfter(time.Second, func() { call.owners[1].isDown = true })
	call.loop.RunAfter(3*time.Second, func() { call.replaceOwner(1) })
	pictures := viewer.collectPictures(6 * time.Second)
	if gap := findLongestGap(pictures); gap > 450*time.Millisecond || len(pictures) < 170 || sender.keyPictureCount != keyPictureCount {
		t.Errorf("expected a gap of at most 450 ms and no keyframe, actual %v, %d pictures and %d keyframes",
			gap, len(pictures), sender.keyPictureCount-keyPictureCount)
	}
	if direct := call.measureTraffic(time.Second)[0][2]; direct > 50*bwe.Kbps {
		t.Errorf("expected the tree to be in use again, actual %d bps from the origin", direct)
	}
}

func TestLossBetweenRegionsStallsNoPicture(t *testing.T) {
	call := newSectionCall(t, "a", "b")
	call.regionLoss = 0.02
	sender := call.addCamera(0)
	viewer := call.addViewer(1, sender, 720)
	call.loop.RunFor(8 * time.Second)
	keyPictureCount := sender.keyPictureCount
	pictures := viewer.collectPictures(20 * time.Second)
	if gap := findLongestGap(pictures); gap > 200*time.Millisecond || len(pictures) < 20*29 || sender.keyPictureCount != keyPictureCount {
		t.Errorf("expected no gap over 200 ms and no keyframe, actual %v, %d pictures and %d keyframes",
			gap, len(pictures), sender.keyPictureCount-keyPictureCount)
	}
}

func TestOnlyTheLoudestCrossAndSectionZeroChoosesTheSpeakers(t *testing.T) {
	call := newSectionCall(t, "a", "a", "b")
	levels := append([]uint8{55, 45, 25, 35, 127}, slices.Repeat([]uint8{68}, 30)...)
	var speakers []*testClient
	for index := range levels {
		speakers = append(speakers, call.selectSection(min(index, 2)).addSpeaker(&levels[index], goodLink))
	}
	call.loop.RunFor(2 * time.Second)
	speakers[0].expectAudio(2, 3, 4)
	speakers[4].expectAudio(2, 3, 4)
	if call.owners[0].speakers.Dominant != 3 || call.owners[1].speakers.Active != nil || call.owners[2].speakers.Active != nil {
		t.Errorf("expected only section 0 to report, with member 3 dominant, actual %+v", call.owners[0].speakers)
	}
	if !speakers[2].participant.GetReplica().IsDominantSpeaker {
		t.Error("the dominant speaker's own section does not know it")
	}
	if actual := call.measureTraffic(time.Second)[2][0]; actual > 9*100*bwe.Kbps {
		t.Errorf("expected at most 8 of 32 audible microphones to cross, actual %d bps", actual)
	}
}

func TestMutedSourceStopsAtItsOwnSection(t *testing.T) {
	call := newSectionCall(t, "a", "a")
	sender := call.addCamera(0)
	call.addViewer(1, sender, 360)
	call.loop.RunFor(3 * time.Second)
	sender.participant.SetPublishing(protocol.Publishing{})
	call.loop.RunFor(10 * time.Millisecond)
	if actual := call.measureTraffic(400 * time.Millisecond)[0][1]; actual > 30*bwe.Kbps {
		t.Errorf("expected only reports and states, actual %d bps", actual)
	}
}

func TestKeyframeBudgetIsSharedByAllSections(t *testing.T) {
	call := newSectionCall(t, "a", "a", "b", "c")
	sender := call.addCamera(0)
	call.loop.RunFor(5 * time.Second)
	keyPictureCount := sender.keyPictureCount
	var viewers []*testClient
	for index := range call.owners {
		viewers = append(viewers, call.addViewer(index, sender, 180))
	}
	call.loop.RunEvery(500*time.Millisecond, func() {
		for _, viewer := range viewers {
			viewer.participant.HandleRTCP(rtppacket.AppendPLI(nil, 1, testEpoch.GetVideoSSRC(0)))
		}
	})
	call.loop.RunFor(26 * time.Second)
	if actual := sender.keyPictureCount - keyPictureCount; actual < 10 || actual > 23 {
		t.Errorf("expected one keyframe in 1.3 s and a burst of 3, actual %d in 26 s", actual)
	}
}

func TestLipSyncCrossesNodesWhoseClocksDiffer(t *testing.T) {
	const skew = 7 * time.Hour
	call, skewed := newSectionCall(t, "a"), eventloop.New(testStartTime.Add(skew))
	call.loop.RunEvery(time.Millisecond/2, func() { skewed.RunUntil(call.loop.Now().Add(skew)) })
	section := call.owners[0].Section
	section.Index, section.Epoch, section.Region = 1, 0, "b"
	call.owners = append(call.owners, call.addNode(section, skewed))
	viewer := call.addViewer(0, call.addCamera(1), 360)
	call.loop.RunFor(8 * time.Second)
	viewer.audioClockErrors = nil
	viewer.expectLayer(time.Second, 1, 28)
	for _, picture := range viewer.pictures[len(viewer.pictures)-28:] {
		videoError, audioError := picture.header.CaptureTime.Sub(picture.CaptureTime), viewer.audioClockErrors[0]
		if videoError.Abs() > goodLink.Delay || (videoError-audioError).Abs() > 5*time.Millisecond {
			t.Fatalf("errors of the capture times: video %v, audio %v", videoError, audioError)
		}
	}
}

const detectionTime = 300 * time.Millisecond

func TestStreamsResumeAfterATakeoverOfTheSendersSection(t *testing.T) {
	call := newSectionCall(t, "a", "a")
	sender := call.addCamera(0)
	viewer := call.addViewer(1, sender, 360)
	call.loop.RunFor(8 * time.Second)
	replica, start := sender.participant.GetReplica(), len(viewer.pictures)-1
	clear(viewer.audioCounts)
	call.owners[0].isDown = true
	call.loop.RunFor(detectionTime)
	call.replaceOwner(0)
	call.moveSender(sender, replica)
	call.loop.RunFor(2*time.Second - detectionTime)
	expectNoRewind(t, viewer.pictures)
	audioGap := time.Duration(2*audioFrameRate-viewer.audioCounts[sender.id]) * time.Second / audioFrameRate
	if gap := findLongestGap(viewer.pictures[start:]); gap > 500*time.Millisecond || audioGap > 350*time.Millisecond {
		t.Errorf("expected gaps of at most 500 and 350 ms, actual %v for video and %v for audio", gap, audioGap)
	}
	viewer.expectLayer(time.Second, 1, 28)
}

func TestNewOwnerGetsAKeyframeDespiteTheBudget(t *testing.T) {
	call := newSectionCall(t, "a", "a")
	sender := call.addCamera(0)
	previous := call.addViewer(1, sender, 180)
	requests := call.loop.RunEvery(1300*time.Millisecond/2, func() {
		sender.sender.HandleRTCP(rtppacket.AppendPLI(nil, 1, sender.getLowestCameraSSRC()))
	})
	call.loop.RunFor(8 * time.Second)
	requests.Stop()
	replica := previous.participant.GetReplica()
	call.owners[1].isDown = true
	call.loop.RunFor(detectionTime)
	viewer := call.replaceOwner(1).addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica})
	viewer.subscribe(sender.testClient, 180)
	if len(viewer.collectPictures(250*time.Millisecond)) == 0 || viewer.audioCounts[sender.id] < 8 {
		t.Errorf("expected pictures and audio within 250 ms, actual %d and %d frames", len(viewer.pictures), viewer.audioCounts[sender.id])
	}
}

func TestOvertakenKeyframeRewindsNoTileOfAMovedSection(t *testing.T) {
	call := newSectionCall(t, "a", "a")
	sender := call.addCamera(0)
	previous := call.addViewer(1, sender, 360)
	call.loop.RunFor(8 * time.Second)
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
	// The previous owner keeps running, as in a planned move.
	replica := previous.participant.GetReplica()
	viewer := call.replaceOwner(1).addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica})
	viewer.subscribe(sender.testClient, 180)
	call.loop.RunFor(2 * time.Second)
	expectNoRewind(t, append(previous.pictures, viewer.pictures...))
	viewer.expectLayer(time.Second, 0, 28)
}

func TestIdleScreenReachesASectionThatShowsItLater(t *testing.T) {
	call := newSectionCall(t, "a", "b", "b")
	call.regionLoss = 0.02
	screen := call.announceSender(0, startScreenUntil(call.selectSection(0), 20*time.Second), allSources)
	call.loop.RunFor(30 * time.Second)
	viewer := call.selectSection(2).addScreenReceiver(screen, goodLink)
	pictures := viewer.collectPictures(8 * time.Second)
	if len(pictures) == 0 || pictures[len(pictures)-1].Number != screen.numbers[0] || viewer.slots.Tiles[0].Paused != "" {
		t.Fatalf("expected the screen's last picture, actual %d pictures and %+v", len(pictures), viewer.slots.Tiles)
	}
	replica := viewer.participant.GetReplica()
	call.owners[2].isDown = true
	moved := call.replaceOwner(2).addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica})
	moved.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{{Track: replica.Tiles[0].Track, Height: 180}}})
	newcomer := call.addScreenReceiver(screen, goodLink)
	call.loop.RunFor(8 * time.Second)
	if len(moved.pictures) != 0 || len(newcomer.pictures) == 0 || newcomer.pictures[len(newcomer.pictures)-1].Number != screen.numbers[0] {
		t.Errorf("expected a replay only for the new tile, actual %d pictures, and %d for the inherited one", len(newcomer.pictures), len(moved.pictures))
	}
}

// proveOwnership gives every running owner a current proof, with its VideoSenders.
func (c *sectionCall) proveOwnership() {
	c.loop.RunEvery(100*time.Millisecond, func() {
		for _, owner := range c.owners {
			term := beacon.Term{End: c.loop.Now()}
			proof := beacon.Proof{Ownership: []beacon.Term{term}, Roster: term}
			for _, sender := range owner.VideoSenders {
				proof.Senders = append(proof.Senders, beacon.Sender{MemberID: sender.MemberID, Publishing: sender.Publishing})
			}
			for _, partition := range owner.partitions {
				partition.SetProof(proof)
			}
		}
	})
}

func TestOnlyMissedMediaOfAnotherSectionHoldsTheWatermarks(t *testing.T) {
	const audioTimeout, videoTimeout = 900 * time.Millisecond, 2800 * time.Millisecond
	for _, test := range []struct {
		name        string
		failedIndex int
		// outage is 0 if the section gets no new owner.
		outage                     time.Duration
		isSilent, isVideoLost      bool
		isAudioStale, isVideoStale bool
	}{
		{name: "section without senders", failedIndex: 2},
		{name: "section without senders in a silence", failedIndex: 2, isSilent: true},
		{name: "takeover", outage: detectionTime},
		{name: "takeover in a silence", outage: detectionTime, isSilent: true},
		{name: "takeover after which no video arrives", outage: detectionTime, isVideoLost: true, isVideoStale: true},
		{name: "no takeover", isAudioStale: true, isVideoStale: true},
		{name: "no takeover in a silence", isSilent: true, isAudioStale: true, isVideoStale: true},
	} {
		call := newSectionCall(t, "a", "b", "a")
		call.proveOwnership()
		sender, capabilities := call.addCamera(0), allCapabilities
		capabilities.HasBeacon = true
		viewer := call.selectSection(1).addReceiver(sender.testClient, 360, goodLink, capabilities)
		isVideoLost := false
		sender.interceptRTP = func(data []byte) []byte {
			var packet rtppacket.Packet
			if _ = packet.Parse(data); packet.PayloadType != profile.PayloadTypeOpus && isVideoLost {
				return nil
			}
			if test.isSilent {
				packet.AudioLevel = 127
			}
			return append(packet.Append(nil), data[len(data)-len(packet.Payload)-int(packet.PaddingSize):]...)
		}
		call.loop.RunFor(8 * time.Second)
		var audioAge, videoAge time.Duration
		viewer.dropsDownlink = func(data []byte) bool {
			var packet rtppacket.Packet
			var message beacon.Beacon
			if packet.Parse(data) == nil && packet.SSRC == testEpoch.GetBeaconSSRC() && message.Parse(packet.Payload) == nil {
				audioAge, videoAge = max(audioAge, message.AudioAge), max(videoAge, message.VideoAge)
			}
			return false
		}
		replica := sender.participant.GetReplica()
		call.owners[test.failedIndex].isDown, isVideoLost = true, test.isVideoLost
		if test.outage > 0 {
			call.loop.RunFor(test.outage)
			call.replaceOwner(test.failedIndex)
			call.moveSender(sender, replica)
		}
		call.loop.RunFor(5 * time.Second)
		if audioAge == 0 || audioAge > audioTimeout != test.isAudioStale || videoAge > videoTimeout != test.isVideoStale {
			t.Errorf("%+v: actual ages of %v and %v", test, audioAge, videoAge)
		}
	}
}

func TestNoNonceRepeatsAcrossTakeovers(t *testing.T) {
	call := newSectionCall(t, "a", "b")
	call.regionLoss = 0.05
	// The header ends with the salt, which selects the key, and the sequence number, which is the nonce.
	datagrams := map[[22]byte]string{}
	call.inspectDatagram = func(_ *sectionOwner, datagram []byte) {
		nonce := [22]byte(datagram[9:])
		if earlier, isUsed := datagrams[nonce]; isUsed && earlier != string(datagram) {
			t.Fatalf("nonce %x has sealed two payloads", nonce)
		}
		datagrams[nonce] = string(datagram)
	}
	sender := call.addCamera(0)
	viewer := call.addViewer(1, sender, 360)
	for range 3 {
		call.loop.RunFor(3 * time.Second)
		// Even the epoch repeats, as after the store was restored.
		call.owners[0].isDown = true
		call.owners[0].Epoch--
		call.replaceOwner(0)
		call.moveSender(sender, sender.participant.GetReplica())
	}
	if call.loop.RunFor(4 * time.Second); len(viewer.collectPictures(time.Second)) < 25 {
		t.Error("the last owner's pictures do not arrive")
	}
}

func TestPlayoutDelayLeavesRoomForTheRelay(t *testing.T) {
	call := newSectionCall(t, "a", "b")
	sender, capabilities := call.addCamera(0), fallbackCapabilities
	capabilities.HasPlayoutDelay = true
	lossyLink := newLink(3*bwe.Mbps, 0.05)
	lossyLink.Delay = 2 * goodLink.Delay
	var viewers []*testClient
	for index := range call.owners {
		viewers = append(viewers, call.selectSection(index).addReceiver(sender.testClient, 180, lossyLink, capabilities))
	}
	call.loop.RunFor(10 * time.Second)
	near, far := viewers[0].slots.AudioDelaysMillis[0], viewers[1].slots.AudioDelaysMillis[0]
	if near-far != regionDelay.Milliseconds() {
		t.Errorf("expected playout delays that differ by the relay's %v, actual %d and %d ms", regionDelay, near, far)
	}
}

func TestReplacedOwnerIsNotHeardThroughAParentThatStillFollowsIt(t *testing.T) {
	call := newSectionCall(t, "a", "b", "b")
	sender := call.addCamera(0)
	viewer := call.addViewer(2, sender, 180)
	call.loop.RunFor(4 * time.Second)
	counters := &call.owners[2].engines[0].Counters
	if viewer.expectAudio(sender.id); counters.OverdueSectionReports != 0 {
		t.Errorf("expected no overdue report, actual %d", counters.OverdueSectionReports)
	}
	// The new owner reaches no other section, and control tells only section 2 of it.
	call.owners[0] = call.addNode(call.owners[0].Section, call.loop)
	call.owners[0].isDown = true
	call.updateTopology(call.owners[2])
	call.loop.RunFor(2 * time.Second)
	if viewer.expectAudio(); counters.OverdueSectionReports == 0 {
		t.Error("the section that is out of reach is not counted")
	}
}

func TestFirstKeyframeReachesASectionThatHasNotHeardOfItsSender(t *testing.T) {
	call := newSectionCall(t, "a", "a", "a")
	viewer := call.selectSection(2).addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink})
	viewer.subscribe(&testClient{id: viewer.id + 1}, 180)
	call.loop.RunFor(300 * time.Millisecond)
	sender := call.selectSection(1).addFallbackSender(goodLink)
	if pictures := viewer.collectPictures(300 * time.Millisecond); len(pictures) == 0 || pictures[0].Number != 1 {
		t.Errorf("expected the pictures of member %d from the first, actual %d of them", sender.id, len(pictures))
	}
}

func TestComfortNoiseDoesNotCross(t *testing.T) {
	call := newSectionCall(t, "a", "a")
	for range 20 {
		client := call.selectSection(0).addClient(clientConfig{up: goodLink, down: goodLink})
		client.participant.SetPublishing(protocol.Publishing{Microphone: true})
		client.sender.SetPublishing(protocol.Publishing{Microphone: true})
		call.loop.RunEvery(400*time.Millisecond, func() {
			client.sender.SendAudio(&uplink.AudioFrame{CaptureTime: call.loop.Now(), Level: 70, Data: make([]byte, 8)})
		})
		call.loop.RunFor(20 * time.Millisecond)
	}
	level := uint8(68)
	quiet := call.addSpeaker(&level, goodLink)
	call.selectSection(1).addClient(clientConfig{up: goodLink, down: goodLink}).expectAudio(quiet.id)
}

func TestScreenThatChangesDuringAnOutageOfTheRelay(t *testing.T) {
	call := newSectionCall(t, "a", "b")
	screen := call.announceSender(0, startScreenUntil(call.selectSection(0), 7*time.Second), allSources)
	viewer := call.selectSection(1).addScreenReceiver(screen, goodLink)
	call.loop.RunFor(5 * time.Second)
	// The viewer loses the last frames before the outage, which stops its tile.
	viewer.dropsDownlink = func([]byte) bool { return true }
	call.loop.RunFor(100 * time.Millisecond)
	call.regionLoss = 1
	call.loop.RunFor(2 * time.Second)
	viewer.dropsDownlink = nil
	call.loop.RunFor(2500 * time.Millisecond)
	expectNoRewind(t, viewer.pictures)
	call.regionLoss = 0
	call.loop.RunFor(10 * time.Second)
	if actual := viewer.pictures[len(viewer.pictures)-1].Number; actual != screen.numbers[0] {
		t.Errorf("expected the last picture %d, actual %d", screen.numbers[0], actual)
	}
}

func TestChainIsNotReplayedOnceTheSenderMayHaveMoved(t *testing.T) {
	for _, hasNewOwner := range []bool{false, true} {
		call := newSectionCall(t, "a", "a")
		screen := call.announceSender(0, startScreenUntil(call.selectSection(0), 3*time.Second), allSources)
		call.selectSection(1).addScreenReceiver(screen, goodLink)
		call.loop.RunFor(3 * time.Second)
		if call.owners[0].isDown = true; hasNewOwner {
			call.replaceOwner(0)
			call.moveSender(screen, screen.participant.GetReplica())
			screen.participant.SetPublishing(allSources)
		}
		call.loop.RunFor(time.Second)
		if pictures := call.selectSection(1).addScreenReceiver(screen, goodLink).collectPictures(2 * time.Second); len(pictures) > 0 {
			t.Errorf("hasNewOwner %t: expected no replay, actual %d pictures", hasNewOwner, len(pictures))
		}
	}
}

func TestSectionIsOverdueWhileItsReportsAreMissingForOverASecond(t *testing.T) {
	call := newSectionCall(t, "a", "a", "b")
	for _, step := range []struct {
		regionLoss float64
		duration   time.Duration
		expected   []int
	}{{0, 3 * time.Second, nil}, {1, 900 * time.Millisecond, nil}, {1, 400 * time.Millisecond, []int{2}}, {0, time.Second, nil}} {
		call.regionLoss = step.regionLoss
		if call.loop.RunFor(step.duration); !slices.Equal(call.owners[0].overdueIndexes, step.expected) {
			t.Errorf("%+v: actual %v", step, call.owners[0].overdueIndexes)
		}
	}
}
