package forwarder_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// sectionCall is a room whose sections have one partition each.
type sectionCall struct {
	*testCall

	sections []*forwarder.Room
	// batchCount and relayedBytes are the number and size of the batches that have concerned other sections.
	batchCount, relayedBytes int
	// relayedIDs, if it is not nil, collects the senders in those batches.
	relayedIDs map[protocol.MemberID]bool
	// isPartitioned drops every batch.
	isPartitioned bool
	// queued, if it is not nil, collects the batches of section 0 instead.
	queued []*forwarder.RelayBatch
	// nextEpoch, if it is not 0, replaces testEpoch in the sections that are opened next.
	nextEpoch profile.Epoch
	// extraDelay adds to the transit time of each batch.
	extraDelay time.Duration
}

// openSection adds a section, which gets the clients that are added next.
func (c *sectionCall) openSection() {
	index := len(c.sections)
	c.engine = forwarder.NewEngine(c.loop)
	c.room = c.engine.NewRoom(forwarder.RoomConfig{
		Epoch: cmp.Or(c.nextEpoch, testEpoch), Section: index, HandleSpeakers: func(protocol.Speakers) {},
		SendRelay: func(batch *forwarder.RelayBatch) {
			if c.isPartitioned || !batch.ConcernsOtherSections() {
				return
			}
			if c.queued != nil && index == 0 {
				c.queued = append(c.queued, batch)
				return
			}
			for _, entry := range batch.Entries {
				if c.relayedIDs != nil {
					c.relayedIDs[entry.MemberID] = true
				}
			}
			c.batchCount++
			c.relayedBytes += batch.EstimateSize()
			for _, other := range slices.Delete(slices.Clone(c.sections), index, index+1) {
				c.loop.RunAfter(4*time.Millisecond+c.extraDelay, func() { other.HandleRelay(batch, 0) })
			}
		},
	})
	c.sections = append(c.sections, c.room)
	var all []forwarder.Section
	for index := range c.sections {
		all = append(all, forwarder.Section{Index: index, Epoch: testEpoch})
	}
	for index, section := range c.sections {
		section.Spread(true, slices.Delete(slices.Clone(all), index, index+1))
	}
}

func TestNewSectionDoesNotWaitForKeyframeBudgetOfLargeAudience(t *testing.T) {
	for name, test := range map[string]struct {
		isInherited    bool
		timeout, pause time.Duration
	}{"takeover": {true, 400 * time.Millisecond, 700 * time.Millisecond}, "join": {false, 2100 * time.Millisecond, 0}} {
		call := &sectionCall{testCall: newTestCall(t)}
		call.openSection()
		sender := call.addSender(uplink.Config{}, goodLink)
		var previous *testClient
		for range 33 {
			previous = call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
		}
		call.loop.RunFor(4 * time.Second)
		config := clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink}
		if test.isInherited {
			config.replica = new(previous.participant.GetReplica())
		}
		for range 8 {
			call.openSection()
			receiver := call.addClient(config)
			receiver.subscribe(sender.testClient, 180)
			if len(receiver.collectPictures(test.timeout)) == 0 {
				t.Fatalf("%s: section %d has no picture after %s", name, len(call.sections)-1, test.timeout)
			}
			call.loop.RunFor(test.pause)
		}
	}
}

func TestTileOfFailedSectionStaysPausedForItsSender(t *testing.T) {
	call := &sectionCall{testCall: newTestCall(t)}
	call.openSection()
	sender := call.addSender(uplink.Config{}, goodLink)
	call.openSection()
	// The allocator has no budget for the tile.
	receiver := call.addReceiver(sender.testClient, 180, newLink(40*bwe.Kbps, 0), allCapabilities)
	call.loop.RunFor(4 * time.Second)
	call.isPartitioned = true
	call.loop.RunFor(1800 * time.Millisecond)
	for step := range 20 {
		call.loop.RunFor(100 * time.Millisecond)
		if actual := receiver.slots.Tiles[0].Paused; actual != protocol.PauseSender {
			t.Fatalf("pause reason at step %d: expected %q, actual %q", step, protocol.PauseSender, actual)
		}
	}
}

func TestNewOwnerOfSectionStartsAtOnceButNotFromKeyframeBeforeTakeover(t *testing.T) {
	call := &sectionCall{testCall: newTestCall(t)}
	call.openSection()
	sender := call.addFallbackSender(goodLink)
	call.openSection()
	previous := call.addReceiver(sender.testClient, 180, newLink(5*bwe.Mbps, 0.03), fallbackCapabilities)
	call.loop.RunFor(6 * time.Second)

	// A further section causes the sender's state, which waits with a keyframe in the relay's queue.
	call.queued = []*forwarder.RelayBatch{}
	call.openSection()
	call.loop.RunFor(10 * time.Millisecond)
	for _, stream := range sender.participant.GetReplica().FallbackUplinks {
		sender.sender.HandleRTCP(rtppacket.AppendPLI(nil, 1, stream.SSRC))
	}
	call.loop.RunFor(300 * time.Millisecond)

	call.openSection()
	takeoverTime := call.loop.Now()
	receiver := call.addClient(clientConfig{
		capabilities: fallbackCapabilities, up: goodLink, down: goodLink,
		replica: new(previous.participant.GetReplica()),
	})
	receiver.subscribe(sender.testClient, 180)
	for _, batch := range call.queued {
		call.room.HandleRelay(batch, 0)
	}
	call.queued = nil
	call.loop.RunFor(700 * time.Millisecond)
	for name, pictures := range map[string][]receivedPicture{
		"sharp": receiver.pictures, "fallback": receiver.fallbackPictures,
	} {
		if len(pictures) == 0 {
			t.Errorf("the %s stream has no picture after 700 ms", name)
		} else if age := takeoverTime.Sub(pictures[0].CaptureTime); age > 0 {
			t.Errorf("the first %s picture was captured %s before the takeover", name, age)
		}
	}
}

func TestSheddingWorkerSpacesItsBatches(t *testing.T) {
	call := &sectionCall{testCall: newTestCall(t)}
	call.openSection()
	sender, engine := call.addSender(uplink.Config{}, goodLink), call.engine
	call.openSection()
	receiver := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	countBatches := func() int {
		call.loop.RunFor(3 * time.Second)
		call.batchCount = 0
		receiver.expectLayer(time.Second, 2, 28)
		return call.batchCount
	}
	idleCount := countBatches()
	startTime := call.loop.Now()
	engine.EnableShedding(func() time.Duration { return call.loop.Now().Sub(startTime) * 95 / 100 })
	// The sender's section has 40 flushes a second, and the receiver's 20 ticks.
	if sheddingCount := countBatches(); idleCount < 120 || sheddingCount > 60 {
		t.Errorf("batches a second: expected at least 120, and at most 60 while shedding, actual %d and %d",
			idleCount, sheddingCount)
	}
}

func TestStandingQueueSpacesBatchesButDistanceDoesNot(t *testing.T) {
	call := &sectionCall{testCall: newTestCall(t), extraDelay: 60 * time.Millisecond}
	call.openSection()
	sender := call.addSender(uplink.Config{}, goodLink)
	call.openSection()
	receiver := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	countBatches := func(delayStep, settleTime time.Duration) int {
		for range 300 {
			call.extraDelay += delayStep
			call.loop.RunFor(time.Millisecond)
		}
		call.loop.RunFor(settleTime)
		call.batchCount = 0
		receiver.expectLayer(time.Second, 2, 28)
		return call.batchCount
	}
	distantCount := countBatches(0, 4*time.Second)
	queuedCount := countBatches(300*time.Microsecond, time.Second)
	recoveredCount := countBatches(-300*time.Microsecond, 11*time.Second)
	// Each of the two sections has 20 ticks a second.
	if distantCount < 120 || queuedCount > 40 || recoveredCount < 120 {
		t.Errorf("batches a second before, during and after a queue: expected at least 120, at most 40 and at least 120, "+
			"actual %d, %d and %d", distantCount, queuedCount, recoveredCount)
	}
}

func TestRelayedBytesDoNotGrowWithSilentMicrophones(t *testing.T) {
	measureBytes := func(microphoneCount int) int {
		call := &sectionCall{testCall: newTestCall(t)}
		call.openSection()
		call.openSection()
		proof := beacon.Proof{Ownership: []beacon.Term{{}}}
		for range microphoneCount {
			client := call.addClient(clientConfig{up: goodLink, down: goodLink})
			proof.Senders = append(proof.Senders,
				beacon.Sender{MemberID: client.id, Publishing: protocol.Publishing{Microphone: true}})
		}
		call.room.SetProof(proof)
		call.loop.RunFor(time.Second)
		return call.relayedBytes
	}
	if expected, actual := measureBytes(1), measureBytes(50); actual != expected || actual == 0 {
		t.Errorf("relayed bytes with 50 microphones: expected %d, as with one, actual %d", expected, actual)
	}
}

func TestOccasionalNoiseOfManyMicrophonesKeepsFewOfThemRelayed(t *testing.T) {
	const sectionCount, sectionSize, noiseLevel, speechLevel = 10, 20, 70, 30
	call := &sectionCall{testCall: newTestCall(t)}
	levels := slices.Repeat([]uint8{127}, sectionCount*sectionSize)
	var clients []*testClient
	for index := range levels {
		if index%sectionSize == 0 {
			call.openSection()
		}
		clients = append(clients, call.addSpeaker(&levels[index], goodLink))
	}
	call.relayedIDs = map[protocol.MemberID]bool{}
	for _, index := range call.random.Perm(len(levels)) {
		levels[index] = noiseLevel
		call.loop.RunFor(20 * time.Millisecond)
		levels[index] = 127
	}
	if actual := len(call.relayedIDs); actual == 0 || actual > 17 {
		t.Fatalf("relayed senders: expected 1 to 17, actual %d", actual)
	}
	speakerIndex := slices.IndexFunc(clients, func(client *testClient) bool { return !call.relayedIDs[client.id] })
	levels[speakerIndex] = speechLevel
	call.loop.RunFor(150 * time.Millisecond)
	if clients[len(clients)-1].audioCounts[clients[speakerIndex].id] == 0 {
		t.Error("speech has not reached another section after 150 ms")
	}
}

// A node that owns a further section of the room receives every batch. If two owners of one section both forwarded
// its video, a client could get a keyframe from one of them after later frames from the other.
func TestOwnerForwardsVideoOnlyWhileSendersSectionNamesItsEpoch(t *testing.T) {
	const ownerEpoch = 2
	for name, namedEpoch := range map[string]profile.Epoch{"new owner": 1, "replaced owner": 3} {
		call := &sectionCall{testCall: newTestCall(t)}
		call.openSection()
		sender := call.addSender(uplink.Config{}, goodLink)
		call.nextEpoch = ownerEpoch
		call.openSection()
		receiver := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
		receiver.receiver.SetEpoch(ownerEpoch)
		// Epoch 0 means that the sender's section knows no owner.
		for _, epoch := range []profile.Epoch{namedEpoch, ownerEpoch, namedEpoch, 0} {
			call.sections[0].Spread(true, []forwarder.Section{{Index: 1, Epoch: epoch}})
			call.loop.RunFor(100 * time.Millisecond)
			pictureCount, isVideoExpected := len(receiver.collectPictures(time.Second)), epoch != namedEpoch
			if pictureCount > 0 != isVideoExpected {
				t.Errorf("%s with epoch %d, named epoch %d: expected video %t, actual %d pictures",
					name, ownerEpoch, epoch, isVideoExpected, pictureCount)
			}
		}
	}
}

func TestBatchesThatAreTooLateToForwardRaiseNoWatermark(t *testing.T) {
	call, level := &sectionCall{testCall: newTestCall(t)}, uint8(20)
	proof := beacon.Proof{Ownership: []beacon.Term{{End: eventloop.Never}}, Roster: beacon.Term{End: eventloop.Never}}
	call.openSection()
	speaker, speakerProof := call.addSpeaker(&level, goodLink), proof
	speakerProof.Senders = []beacon.Sender{{MemberID: speaker.id, Publishing: protocol.Publishing{Microphone: true}}}
	call.room.SetProof(speakerProof)
	call.openSection()
	call.room.Spread(true, []forwarder.Section{{Epoch: testEpoch, HasSenders: true}})
	call.room.SetProof(proof)
	config := clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink}
	config.capabilities.HasBeacon = true
	receiver := call.addClient(config)
	var latest beacon.Beacon
	receiver.down = call.newLink(goodLink, func(data []byte) {
		var packet rtppacket.Packet
		if packet.Parse(data) == nil && packet.SSRC == testEpoch.GetBeaconSSRC() {
			_ = latest.Parse(packet.Payload)
		}
		receiver.receiver.HandleRTP(data)
	}, receiver.receiver.HandleRTCP)
	call.loop.RunFor(3 * time.Second)
	timelyAge := latest.AudioAge
	for range 60 {
		call.extraDelay += 10 * time.Millisecond
		call.loop.RunFor(20 * time.Millisecond)
	}
	call.loop.RunFor(2 * time.Second)
	if timelyAge > 300*time.Millisecond || latest.AudioAge < time.Second {
		t.Errorf("audio age without and with a relay queue of 600 ms: expected under 300ms and over 1s, actual %s and %s",
			timelyAge, latest.AudioAge)
	}
}
