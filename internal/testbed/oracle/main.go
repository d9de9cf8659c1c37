// Command oracle scores an idealized forwarder on a scenario, without faults. It
// knows each link's rate and each packet's fate one round trip late, steers the
// senders with the same knowledge, and gets a keyframe of any layer at once and
// at no cost to the sender. journal/oracle-roofline.md has its results.
package main

import (
	"flag"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/truth"
	"github.com/curvato/steadycall/protocol"
)

const (
	pictureInterval = time.Second / 30
	maxChainLag     = 700 * time.Millisecond
	joinDelay       = 300 * time.Millisecond
)

var (
	downShare      = flag.Float64("down", 0.8, "share of a lossy downlink's known rate that media may use")
	upShare        = flag.Float64("up", 0.8, "share of a lossy uplink's known rate that media may use")
	rateCap        = flag.Int("cap", 100000, "most kbps of media on a lossy link")
	keyframeFactor = flag.Float64("keyframe", 6, "keyframe size over the mean frame")
	baseCopies     = flag.Int("base-copies", 1, "first transmissions of each base frame of the lowest layer on a lossy link")
	audioCopies    = flag.Int("audio-copies", 2, "first transmissions of each audio frame on a lossy link")
	fecShare       = flag.Float64("fec", 0, "repair packets for each packet of a base frame on a lossy link")
	isUplinkIdeal  = flag.Bool("ideal-up", false, "remove loss and queueing from the uplinks")
	layers         = truth.GetLayers(protocol.SourceCamera, scenario.CodecVP8)
)

// picture is one capture of a camera, with the frame of each layer that was encoded.
type picture struct {
	captureAt time.Duration
	frames    []*frame
}

type sender struct {
	*scenario.Participant
	pictures []picture
	audio    []*frame
}

func main() {
	flag.Parse()
	loaded, err := scenario.Load(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	plan, err := loaded.BuildPlan()
	if err != nil {
		log.Fatal(err)
	}
	run := &checker.Run{Plan: plan, Records: make([]*checker.Record, len(plan.Participants))}
	var group sync.WaitGroup
	slots := make(chan struct{}, 8)
	for _, room := range plan.Rooms {
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			var senders []*sender
			for _, member := range room.Members {
				senders = append(senders, runUplink(plan, member))
			}
			for _, receiver := range senders {
				run.Records[receiver.Index] = runDownlink(plan, receiver, senders)
			}
		})
	}
	group.Wait()
	if err := report.Build(run, report.Driver{Name: "oracle"}).WriteSummary(os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func getCopyCount(link *scenario.Link, count int) int {
	if link.Loss == 0 {
		return 1
	}
	return count
}

// getVideoBudget returns the bitrate for video packets.
func getVideoBudget(hop *hop, now time.Duration, share float64, hasAudio bool) bwe.Bitrate {
	budget := hop.getKnownRate(now)
	if hop.link.Loss > 0 {
		budget = min(budget.Scale(share), bwe.Bitrate(*rateCap)*bwe.Kbps)
	}
	if hasAudio {
		budget -= truth.AudioBitrate*bwe.Bitrate(getCopyCount(hop.link, *audioCopies)) + 50*8*packetOverhead
	}
	return budget
}

// getWireRate returns the bitrate of a layer up to a temporal layer, with packet headers.
func getWireRate(layer, temporalLayer int) bwe.Bitrate {
	payload := layers[layer].Bitrate.Scale([]float64{0.4, 0.6, 1}[temporalLayer])
	packetRate := max(7.5*float64(int(1)<<temporalLayer), float64(payload)/8/maxPayload*1.2)
	return payload + bwe.Bitrate(packetRate*8*packetOverhead)
}

func getMeanSize(layer int) float64 { return float64(layers[layer].Bitrate) / 8 / 30 }

func newAudioFrame(link *scenario.Link, captureAt time.Duration) (*frame, int) {
	copyCount := getCopyCount(link, *audioCopies)
	return &frame{captureAt: captureAt, size: 80, priority: priorityAudio}, copyCount
}

func runUplink(plan *scenario.Plan, member *scenario.Participant) *sender {
	link := member.Up
	if *isUplinkIdeal {
		link.Loss, link.Rate = 0, scenario.RateSchedule{{Rate: 100 * bwe.Mbps}}
	}
	uplink := &hop{link: &link, random: plan.Scenario.NewRandom(scenario.StreamLinks, 2*member.Index), deadline: checker.MediaDeadline}
	steering := &hop{link: &member.Up}
	result, streams := &sender{Participant: member}, make([]stream, len(layers))
	pictureAt, audioAt := member.JoinAt+joinDelay, member.JoinAt+joinDelay
	for now := pictureAt; now < member.LeaveAt; now += tickLength {
		if now >= audioAt {
			if member.IsSpeaking(audioAt) {
				frame, copyCount := newAudioFrame(&link, audioAt)
				uplink.addFrame(now, frame, copyCount)
				result.audio = append(result.audio, frame)
			}
			audioAt += truth.AudioFrameDuration
		}
		if member.HasCamera && now >= pictureAt {
			next, budget := picture{captureAt: pictureAt}, getVideoBudget(steering, now, *upShare, member.IsSpeaking(now))
			for layer := range layers {
				if budget -= getWireRate(layer, 2); budget < 0 && layer > 0 {
					for _, base := range streams[layer].bases {
						base.isAbandoned = true
					}
					streams[layer].bases = nil
					continue
				}
				copyCount := 1
				if layer == 0 {
					copyCount = getCopyCount(&link, *baseCopies)
				}
				next.frames = append(next.frames, streams[layer].addFrame(now, uplink, pictureAt, layer, getMeanSize(layer), len(result.pictures)%4 == 0, copyCount))
			}
			result.pictures, pictureAt = append(result.pictures, next), pictureAt+pictureInterval
		}
		uplink.runTick(now)
	}
	for _, picture := range result.pictures {
		for _, frame := range picture.frames {
			frame.getDecodableAt(plan.Duration)
		}
	}
	return result
}

type tile struct {
	sender      *sender
	stream      stream
	nextPicture int
	level       int
}

// levels lists (layer, temporal layer) in ascending bitrate. Level -1 is paused.
var levels = [][2]int{{0, 0}, {0, 1}, {0, 2}, {1, 0}, {1, 1}, {1, 2}, {2, 0}, {2, 1}, {2, 2}}

// allocate raises the tiles one level at a time. The owed tiles play whatever the budget.
func allocate(tiles []*tile, budget bwe.Bitrate, owedCount, maxLayer int) {
	getCost := func(level int) bwe.Bitrate {
		if level < 0 {
			return 0
		}
		return getWireRate(levels[level][0], levels[level][1])
	}
	for _, tile := range tiles {
		tile.level = -1
	}
	// A tile beyond the owed ones starts only once those have the full frame rate.
	raise := func(candidates []*tile, level int, isForced bool) {
		for _, tile := range candidates {
			available := len(tile.sender.pictures[min(tile.nextPicture, len(tile.sender.pictures)-1)].frames)
			step := getCost(level) - getCost(tile.level)
			if tile.level == level-1 && levels[level][0] < min(available, maxLayer+1) && (isForced || step <= budget) {
				tile.level, budget = level, budget-step
			}
		}
	}
	raise(tiles[:min(owedCount, len(tiles))], 0, true)
	raise(tiles, 1, false)
	raise(tiles, 2, false)
	for level := range levels {
		raise(tiles, level, false)
	}
}

func runDownlink(plan *scenario.Plan, receiver *sender, senders []*sender) *checker.Record {
	member, loop := receiver.Participant, eventloop.New(eventloop.Time(receiver.JoinAt))
	recorder := checker.NewRecorder(checker.RecorderConfig{Loop: loop, Plan: plan, Member: member})
	recorder.HandleEvent(sdk.JoinRequested{})
	recorder.HandleEvent(sdk.Joined{})
	for _, frame := range receiver.audio {
		recorder.HandleSpokenFrame(frame.captureAt)
	}
	downlink := &hop{link: &member.Down, random: plan.Scenario.NewRandom(scenario.StreamLinks, 2*member.Index+1), deadline: checker.MediaDeadline - member.Down.Delay}
	others := slices.DeleteFunc(slices.Clone(senders), func(other *sender) bool { return other == receiver })
	var tiles []*tile
	var shown []checker.ShownTile
	for _, other := range others {
		if other.HasCamera && len(tiles) < 16 {
			tiles = append(tiles, &tile{sender: other})
			shown = append(shown, checker.ShownTile{Identity: other.Identity})
			shown[len(shown)-1].Track = protocol.Track{MemberID: protocol.MemberID(other.Index + 1), Source: protocol.SourceCamera}
		}
	}
	maxLayer := 0
	if len(tiles) <= 9 {
		maxLayer = 1 + 1/max(1, len(tiles))
	}
	for index := range shown {
		shown[index].Height = layers[maxLayer].Height
	}
	recorder.HandleLayout(shown)

	// Audio is forwarded as it reaches the node.
	type delivery struct {
		*frame
		sender int
		number uint32
	}
	var audio, inFlight []delivery
	for _, other := range others {
		for _, frame := range other.audio {
			audio = append(audio, delivery{frame, other.Index, 0})
		}
	}
	slices.SortFunc(audio, func(a, b delivery) int { return int(a.arrivals[0] - b.arrivals[0]) })
	buffer := make([]byte, 80)
	var lastSlots []protocol.TileState
	var lastAudioAt time.Duration
	for now, tick := member.JoinAt+joinDelay, 0; now < member.LeaveAt; now, tick = now+tickLength, tick+1 {
		loop.RunUntil(eventloop.Time(now))
		for ; len(audio) > 0 && audio[0].arrivals[0] <= now; audio = audio[1:] {
			frame, copyCount := newAudioFrame(&member.Down, audio[0].captureAt)
			downlink.addFrame(now, frame, copyCount)
			inFlight, lastAudioAt = append(inFlight, delivery{frame, audio[0].sender, 0}), now
		}
		if tick%4 == 0 {
			owedCount := max(1, int((member.Down.Rate.GetMinRate(now-3*time.Second+400*time.Millisecond, now-2*member.Down.Delay)*7/10-100*bwe.Kbps)/(100*bwe.Kbps)))
			allocate(tiles, getVideoBudget(downlink, now, *downShare, now-lastAudioAt < time.Second), owedCount, maxLayer)
			states := make([]protocol.TileState, len(tiles))
			for index, tile := range tiles {
				if states[index].Track = shown[index].Track; tile.level < 0 {
					states[index].Paused = protocol.PauseDownlink
				}
			}
			if !slices.Equal(states, lastSlots) {
				lastSlots = states
				loop.RunAfter(member.Down.Delay, func() { recorder.HandleEvent(sdk.SlotsChanged{Slots: protocol.Slots{Tiles: states}}) })
			}
		}
		for _, tile := range tiles {
			for pictures := tile.sender.pictures; tile.nextPicture < len(pictures); tile.nextPicture++ {
				picture, isBase := &pictures[tile.nextPicture], tile.nextPicture%4 == 0
				if picture.captureAt > now {
					break
				}
				if tile.level < 0 {
					for _, base := range tile.stream.bases {
						base.isAbandoned = true
					}
					tile.stream.bases = nil
					continue
				}
				layer, temporalLayer := min(levels[tile.level][0], len(picture.frames)-1), levels[tile.level][1]
				if layer < levels[tile.level][0] {
					temporalLayer = 2
				}
				// A picture that will be late is replaced by a lower layer's, or skipped.
				isLate := func() bool {
					at := picture.frames[layer].decodableAt
					return at == 0 || at > picture.captureAt+downlink.deadline-2*burstSpacing
				}
				for layer > 0 && isLate() && isBase {
					layer--
				}
				if isLate() || tile.nextPicture%(4>>temporalLayer) != 0 && len(tile.stream.bases) > 0 {
					continue
				}
				if at := picture.frames[layer].decodableAt; at > now && !isBase && at > pictures[min(len(pictures)-1, tile.nextPicture/4*4+4)].frames[0].decodableAt {
					continue
				} else if at > now {
					break
				}
				copyCount := 1
				if layer == 0 {
					copyCount = getCopyCount(&member.Down, *baseCopies)
				}
				frame := tile.stream.addFrame(now, downlink, picture.captureAt, layer, getMeanSize(layer), isBase, copyCount)
				inFlight = append(inFlight, delivery{frame, tile.sender.Index, uint32(tile.nextPicture)})
			}
		}
		downlink.runTick(now)
		inFlight = slices.DeleteFunc(inFlight, func(sent delivery) bool {
			if sent.getDecodableAt(now) > now {
				return now-sent.captureAt > checker.MediaDeadline
			}
			if sent.priority == priorityAudio {
				truth.AudioTag{Sender: sent.sender, CaptureAt: sent.captureAt}.Write(buffer)
				recorder.HandleAudioFrame(buffer)
				return true
			}
			tag := truth.VideoTag{Sender: sent.sender, Source: protocol.SourceCamera, Layer: sent.layer, Number: sent.number, CaptureAt: sent.captureAt, Size: sent.size}
			tag.Write(buffer)
			recorder.HandleVideoFrame(0, buffer, sent.size, true)
			return true
		})
	}
	return recorder.Finish()
}
