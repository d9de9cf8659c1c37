package forwarder_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	localDelay  = time.Millisecond
	regionDelay = 100 * time.Millisecond
)

// sectionCall is a room whose sections are on nodes of their own, each with two partitions.
type sectionCall struct {
	*testCall

	// owners has the latest owner of each section, and nodes every owner so far, by port.
	owners, nodes []*sectionOwner
	// regionLoss is the share of datagrams that is lost between regions.
	regionLoss float64
	// bottleneck is the path from section 0 to the other regions.
	bottleneck bottleneck
	// firstRoom is the call whose loop and bottleneck this one uses. It may be this one.
	firstRoom *sectionCall
	// inspectDatagram, if set, sees each datagram that is sent.
	inspectDatagram func(destination *sectionOwner, datagram []byte)
}

type sectionOwner struct {
	relay.Section

	partitions [2]*forwarder.Room
	engines    [2]*forwarder.Engine
	speakers   protocol.Speakers
	isDown     bool
	// overdueIndexes is the latest argument of HandleOverdueSections.
	overdueIndexes []int
	// sentBytes is by the index of the receiving section.
	sentBytes map[int]int
}

// newSectionCall opens a section in each of regions.
func newSectionCall(t testing.TB, regions ...string) *sectionCall {
	call := &sectionCall{testCall: newTestCall(t)}
	call.firstRoom = call
	return call.openSections(regions)
}

// addRoom opens another room on further nodes, which share the bottleneck.
func (c *sectionCall) addRoom(regions ...string) *sectionCall {
	call := &sectionCall{testCall: &testCall{t: c.t, loop: c.loop, random: c.random}, firstRoom: c}
	return call.openSections(regions)
}

func (c *sectionCall) openSections(regions []string) *sectionCall {
	for index, region := range regions {
		c.owners = append(c.owners, c.addNode(relay.Section{Endpoint: relay.Endpoint{Index: index, Region: region}}, c.loop))
	}
	c.updateTopologies()
	return c
}

// addNode starts the next owner of section.
func (c *sectionCall) addNode(section relay.Section, loop *eventloop.Loop) *sectionOwner {
	owner := &sectionOwner{Section: section, sentBytes: map[int]int{}}
	owner.Epoch, owner.Key[0] = section.Epoch+1, byte(len(c.nodes))
	owner.Address = netip.AddrPortFrom(netip.IPv6Loopback(), uint16(len(c.nodes)))
	c.nodes = append(c.nodes, owner)
	for index := range owner.partitions {
		owner.engines[index] = forwarder.NewEngine(loop)
		owner.partitions[index] = owner.engines[index].NewRoom(forwarder.RoomConfig{
			Epoch: testEpoch, Random: c.random,
			HandleSpeakers:        func(speakers protocol.Speakers) { owner.speakers = speakers },
			HandleOverdueSections: func(indexes []int) { owner.overdueIndexes = indexes },
			SendRelay: func(batch *forwarder.RelayBatch) {
				loop.RunAfter(2*time.Millisecond, func() { owner.partitions[1-index].HandleRelay(index, batch) })
			},
			SendDatagram: func(address netip.AddrPort, datagram []byte) {
				c.sendDatagram(owner, c.nodes[address.Port()], datagram)
			},
		})
		owner.partitions[index].Spread(index > 0)
	}
	return owner
}

func (c *sectionCall) sendDatagram(source, destination *sectionOwner, datagram []byte) {
	if source.isDown {
		return
	}
	source.sentBytes[destination.Index] += len(datagram)
	if c.inspectDatagram != nil {
		c.inspectDatagram(destination, datagram)
	}
	delay, copied := localDelay, slices.Clone(datagram)
	if source.Region != destination.Region {
		if delay = regionDelay; c.random.Float64() < c.regionLoss {
			return
		}
		if source.Index == 0 {
			addedDelay, isDropped := c.firstRoom.bottleneck.addPacket(c.loop.Now(), len(datagram))
			if delay += addedDelay; isDropped {
				return
			}
		}
	}
	c.loop.RunAfter(delay, func() {
		if !destination.isDown {
			_ = destination.partitions[0].HandleSectionDatagram(copied)
		}
	})
}

func (c *sectionCall) updateTopologies() {
	for _, owner := range c.owners {
		c.updateTopology(owner)
	}
}

func (c *sectionCall) updateTopology(owner *sectionOwner) {
	topology := relay.Topology{Name: "room", Own: owner.Endpoint}
	for _, other := range c.owners {
		if other != owner {
			topology.Others = append(topology.Others, other.Section)
		}
	}
	for _, partition := range owner.partitions {
		partition.SetSections(topology)
	}
}

// selectSection makes the next client join the section's partition without the bridge.
func (c *sectionCall) selectSection(index int) *testCall {
	c.room = c.owners[index].partitions[1]
	return c.testCall
}

// announceSender tells the other sections of a sender in the section with index.
func (c *sectionCall) announceSender(index int, sender *testEncoder, publishing protocol.Publishing) *testEncoder {
	owner := c.owners[index]
	owner.HasSenders = true
	owner.VideoSenders = append(slices.Clone(owner.VideoSenders), relay.VideoSender{MemberID: sender.id, Publishing: publishing})
	c.updateTopologies()
	return sender
}

var cameraAndVoice = protocol.Publishing{Microphone: true, Camera: true}

func (c *sectionCall) addCamera(index int) *testEncoder {
	return c.announceSender(index, c.selectSection(index).addFallbackSender(goodLink), cameraAndVoice)
}

func (c *sectionCall) addViewer(index int, sender *testEncoder, height int) *testClient {
	return c.selectSection(index).addReceiver(sender.testClient, height, goodLink, allCapabilities)
}

// replaceOwner starts a new owner, of which control tells no other section.
func (c *sectionCall) replaceOwner(index int) *testCall {
	c.owners[index] = c.addNode(c.owners[index].Section, c.loop)
	c.updateTopology(c.owners[index])
	return c.selectSection(index)
}

// moveSender continues the session of a sender with a fallback stream in the selected section.
func (c *sectionCall) moveSender(sender *testEncoder, replica forwarder.Replica) {
	sender.participant.Remove()
	sender.participant = c.room.AddParticipant(forwarder.ParticipantConfig{
		MemberID: sender.id, Rights: protocol.Rights{CanPublish: true}, PacketOverhead: packetOverhead, Replica: &replica,
		VideoSlots: testSlotCount, Capabilities: profile.Capabilities{HasFallback: true},
	}, nodeOutput{sender.testClient})
	sender.participant.SetPublishing(cameraAndVoice)
	sender.participant.SetConnected(true)
}

// measureTraffic runs the call for duration, and returns the bitrate from each section to each other.
func (c *sectionCall) measureTraffic(duration time.Duration) [][]bwe.Bitrate {
	for _, owner := range c.owners {
		clear(owner.sentBytes)
	}
	c.loop.RunFor(duration)
	bitrates := make([][]bwe.Bitrate, len(c.owners))
	for index, owner := range c.owners {
		for destination := range c.owners {
			bitrates[index] = append(bitrates[index], bwe.ComputeBitrate(owner.sentBytes[destination], duration))
		}
	}
	return bitrates
}

// findLongestGap returns the longest time between two of the pictures.
func findLongestGap(pictures []receivedPicture) (gap time.Duration) {
	for index := 1; index < len(pictures); index++ {
		gap = max(gap, pictures[index].receiveTime.Sub(pictures[index-1].receiveTime))
	}
	return gap
}
