package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/livekit/protocol/livekit"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

const pingInterval = 5 * time.Second

// client presents one LiveKit participant as a synthetic.Client. It belongs to one event loop.
type client struct {
	server *server
	member *scenario.Participant
	post   func(func())
	config sdk.Config
	// handleError reports a failure that invalidates the run.
	handleError func(error)

	transport *transport
	requests  chan *livekit.SignalRequest
	cancel    context.CancelFunc
	pingTimer *eventloop.Timer
	isClosed  bool

	sections []section
	offerID  uint32
	// isOfferStale means that the server asked for another offer while isAnswerPending.
	isAnswerPending, isOfferStale bool
	// sources maps the SIDs of the client's own video tracks.
	sources   map[string]protocol.Source
	encodings protocol.Encodings
	room      room
}

func (c *client) initialize(environment sdk.Environment) {
	c.transport = newTransport(environment, &c.config, c.handleError)
	c.requests = make(chan *livekit.SignalRequest, requestQueueLength)
	c.sources = map[string]protocol.Source{}
	c.room = room{client: c, memberIDs: map[string]protocol.MemberID{}, tracks: map[string]*remoteTrack{}}
	c.cancel = func() {}
	c.pingTimer = environment.Loop.NewTimer(func() {
		c.pingTimer.SetAfter(pingInterval)
		c.send(&livekit.SignalRequest{Message: &livekit.SignalRequest_PingReq{PingReq: &livekit.Ping{Timestamp: time.Now().UnixMilli()}}})
	})
}

func (c *client) Join() {
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(context.Background())
	c.pingTimer.SetAfter(pingInterval)
	c.config.HandleEvent(sdk.JoinRequested{})
	go func() {
		err := c.server.runSignalling(ctx, c.member, c.requests, func(response *livekit.SignalResponse) {
			c.post(func() { c.handleResponse(response) })
		})
		c.post(func() {
			if !c.isClosed {
				c.handleError(fmt.Errorf("signalling of %s: %w", c.member.Identity, err))
			}
		})
	}()
}

func (c *client) Leave() {
	c.config.HandleEvent(sdk.LeaveRequested{})
	c.Close()
}

// Close leaves the room too, so that the next run finds an idle server.
func (c *client) Close() {
	if c.isClosed {
		return
	}
	c.send(&livekit.SignalRequest{Message: &livekit.SignalRequest_Leave{Leave: &livekit.LeaveRequest{}}})
	c.isClosed = true
	close(c.requests)
	time.AfterFunc(time.Second, c.cancel)
	c.pingTimer.Stop()
	c.transport.close()
	c.config.HandleEvent(sdk.Closed{})
}

func (c *client) send(request *livekit.SignalRequest) {
	if c.isClosed {
		return
	}
	select {
	case c.requests <- request:
	default:
		c.handleError(errors.New("the server does not read its signalling requests"))
	}
}

func (c *client) handleResponse(response *livekit.SignalResponse) {
	if c.isClosed {
		return
	}
	switch message := response.GetMessage().(type) {
	case *livekit.SignalResponse_Join:
		c.publishTracks()
		c.room.handleJoin(message.Join)
	case *livekit.SignalResponse_Answer:
		c.handleAnswer(message.Answer)
	case *livekit.SignalResponse_Trickle:
		var init struct{ Candidate string }
		if json.Unmarshal([]byte(message.Trickle.GetCandidateInit()), &init) == nil {
			c.transport.addCandidate(init.Candidate)
		}
	case *livekit.SignalResponse_MediaSectionsRequirement:
		c.addSections("audio", message.MediaSectionsRequirement.GetNumAudios())
		c.addSections("video", message.MediaSectionsRequirement.GetNumVideos())
		c.sendOffer()
	case *livekit.SignalResponse_TrackPublished:
		c.sources[message.TrackPublished.GetTrack().GetSid()] = protocol.Source(message.TrackPublished.GetCid())
	case *livekit.SignalResponse_SubscribedQualityUpdate:
		c.handleQualities(message.SubscribedQualityUpdate)
	case *livekit.SignalResponse_Update:
		c.room.handleParticipants(message.Update.GetParticipants())
	case *livekit.SignalResponse_StreamStateUpdate:
		c.room.handleStreamStates(message.StreamStateUpdate.GetStreamStates())
	case *livekit.SignalResponse_SpeakersChanged:
		c.room.handleSpeakers(message.SpeakersChanged.GetSpeakers())
	}
}

// publishTracks keeps the MIDs of package profile: a source that is off has a section that receives.
func (c *client) publishTracks() {
	c.publishTrack(true, "microphone", livekit.TrackSource_MICROPHONE, nil)
	c.publishTrack(c.config.Publishing.Camera, protocol.SourceCamera, livekit.TrackSource_CAMERA, c.config.Uplink.Camera.Layers)
	c.publishTrack(c.config.Publishing.Screen, protocol.SourceScreen, livekit.TrackSource_SCREEN_SHARE, c.config.Uplink.Screen.Layers)
	c.sendOffer()
}

func (c *client) publishTrack(isOn bool, name protocol.Source, source livekit.TrackSource, layers []uplink.Layer) {
	if !isOn {
		c.addSections("video", 1)
		return
	}
	request, kind := &livekit.AddTrackRequest{Cid: string(name), Name: string(name), Source: source}, "audio"
	for index, layer := range layers {
		kind, request.Type, request.Width, request.Height = "video", livekit.TrackType_VIDEO, uint32(layer.Width), uint32(layer.Height)
		request.Layers = append(request.Layers, &livekit.VideoLayer{
			Quality: livekit.VideoQuality(index), Width: request.Width, Height: request.Height, Bitrate: uint32(layer.MaxBitrate),
		})
	}
	c.send(&livekit.SignalRequest{Message: &livekit.SignalRequest_AddTrack{AddTrack: request}})
	c.sections = append(c.sections, section{kind: kind, trackID: string(name), layerCount: len(layers)})
}

func (c *client) addSections(kind string, count uint32) {
	for range count {
		c.sections = append(c.sections, section{kind: kind})
	}
}

func (c *client) sendOffer() {
	if c.isOfferStale = c.isAnswerPending; c.isOfferStale {
		return
	}
	c.isAnswerPending = true
	c.offerID++
	offer := &livekit.SessionDescription{Type: "offer", Id: c.offerID, Sdp: c.transport.buildOffer(c.sections, c.offerID)}
	c.send(&livekit.SignalRequest{Message: &livekit.SignalRequest_Offer{Offer: offer}})
}

func (c *client) handleAnswer(answer *livekit.SessionDescription) {
	if err := c.transport.applyAnswer(answer.GetSdp()); err != nil {
		c.handleError(err)
	}
	if c.isAnswerPending = false; c.isOfferStale {
		c.sendOffer()
	}
}

// handleQualities pauses the layers that nobody watches, which LiveKit calls dynacast.
func (c *client) handleQualities(update *livekit.SubscribedQualityUpdate) {
	encodings := make([]protocol.Encoding, len(rids))
	for _, codec := range update.GetSubscribedCodecs() {
		for _, quality := range codec.GetQualities() {
			if layer := int(quality.GetQuality()); layer < len(encodings) && quality.GetEnabled() {
				encodings[layer].IsActive = true
			}
		}
	}
	if c.sources[update.GetTrackSid()] == protocol.SourceScreen {
		c.encodings.Screen = encodings
	} else {
		c.encodings.Camera = encodings
	}
	if sender := c.transport.sender; sender != nil {
		sender.SetEncodings(c.encodings)
	}
}

func (c *client) GetMemberID() protocol.MemberID         { return c.room.ownID }
func (c *client) GetRoster() ([]protocol.Member, uint64) { return c.room.members, 0 }
func (c *client) HandleNetworkChange()                   { c.transport.sendCheck() }

func (c *client) SetSubscription(subscription protocol.Subscription) {
	c.room.tiles = subscription.Tiles
	c.room.updateSubscriptions()
}

func (c *client) HandleDatagram(source netip.AddrPort, payload []byte) {
	c.transport.handleDatagram(source, payload)
}

func (c *client) RequestKeyframes() {
	for _, receiver := range c.transport.receivers {
		receiver.RequestKeyframes()
	}
}

func (c *client) PollEncoderTarget(source protocol.Source) uplink.EncoderTarget {
	if sender := c.transport.sender; sender != nil {
		return sender.PollEncoderTarget(source)
	}
	return uplink.EncoderTarget{IsDropped: true}
}

func (c *client) SendVideo(frame *uplink.VideoFrame) {
	if sender := c.transport.sender; sender != nil {
		sender.SendVideo(frame)
	}
}

func (c *client) SendAudio(frame *uplink.AudioFrame) {
	if sender := c.transport.sender; sender != nil {
		sender.SendAudio(frame)
	}
}

func (c *client) GetUplinkEstimate() bwe.Bitrate {
	if sender := c.transport.sender; sender != nil {
		return sender.GetEstimate()
	}
	return 0
}
