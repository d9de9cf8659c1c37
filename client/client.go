// Package client is the Go SDK of Steadycall. A Room joins a call, follows its
// roster, exchanges data messages, and sends and receives encoded media. It
// survives the failure of gateways and forwarding nodes by itself.
package client

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/csprng"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/sdk/downlink"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/sdk/wsdialer"
	"github.com/curvato/steadycall/internal/transport/dtls"
	"github.com/curvato/steadycall/internal/transport/udp"
	"github.com/curvato/steadycall/protocol"
)

// ErrClosed is returned by requests after the Room has ended.
var ErrClosed = sdk.ErrClosed

// Options configure a Room.
type Options struct {
	// URLs are the base URLs of gateways, such as https://calls.example.com. The client prefers the one that answers first.
	URLs  []string
	Token string
	// ReturnToken is from Room.GetReturnToken. With it, the same Token may have expired, and an invitation keeps its admission.
	ReturnToken string
	// Name is the display name. A name in the token takes precedence.
	Name string
	// Publishing lists the sources that are on at the start.
	Publishing protocol.Publishing
	// Camera and Screen describe the encoders. A source without layers cannot be sent.
	Camera, Screen VideoConfig
	// Fallback describes an optional second encoder of the camera, with one layer of about 90p at 20 kbps. Its source
	// is protocol.SourceFallback. It keeps the picture moving for the viewers whose link collapses.
	Fallback VideoConfig
	// VideoSlots is the most tiles that can play at once; 0 means protocol.DefaultVideoSlots.
	VideoSlots int
	// ReceivesAllAudio receives the eight loudest microphones instead of three, for a recorder or a transcriber.
	// Its tiles wait for a new keyframe, and only an idle screen starts from the node's cache.
	ReceivesAllAudio bool
	// GetWriteDelay tells the room how far a recorder's disk is behind. Other members leave it nil. It must not block.
	GetWriteDelay func() time.Duration
	// IsSignallingOnly joins for the roster and data messages, without media.
	IsSignallingOnly bool
	// HTTPClient opens the WebSockets; nil means http.DefaultClient.
	HTTPClient *http.Client

	// The handlers are optional. They run in order on one goroutine, which may
	// call any method of the Room, and they own their arguments. Frames are
	// dropped while maxPendingFrames of them wait for a handler. A video slot
	// with a dropped frame resumes at a keyframe, which the Room requests.
	HandleEvent      func(room *Room, event Event)
	HandleAudioFrame func(room *Room, frame *ReceivedAudio)
	HandleVideoFrame func(room *Room, frame *ReceivedVideo)
	// HandleScreenAudioFrame takes the sound of a shared screen, and HandleAudioFrame only that of microphones.
	HandleScreenAudioFrame func(room *Room, frame *ReceivedAudio)
	// HandleShownFrame repeats each frame of HandleVideoFrame that its tile should show, at the time to show it.
	// With it, a tile on an unsteady link also receives its sender's fallback stream, on a second slot.
	HandleShownFrame func(room *Room, frame *ReceivedVideo)
}

// Connect joins the room that options.Token names. While the cluster is full or
// unreachable it retries until ctx ends. A refusal is a *protocol.Error.
func Connect(ctx context.Context, options Options) (*Room, error) {
	room, err := startRoom(options)
	if err != nil {
		return nil, err
	}
	select {
	case <-room.joined:
		return room, nil
	case <-room.done:
		return nil, fmt.Errorf("join the room: %w", room.GetError())
	case <-ctx.Done():
		room.abandon()
		if room.retryCause != nil {
			return nil, fmt.Errorf("join the room: %w; last attempt: %w", ctx.Err(), room.retryCause)
		}
		return nil, fmt.Errorf("join the room: %w", ctx.Err())
	}
}

func startRoom(options Options) (*Room, error) {
	urls, err := wsdialer.ParseURLs(options.URLs)
	if err != nil {
		return nil, err
	}
	if err := validateVideo(&options); err != nil {
		return nil, err
	}
	certificate, err := dtls.NewCertificate()
	if err != nil {
		return nil, err
	}
	runner, err := udp.NewRunner(0)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	room := &Room{runner: runner, joined: make(chan struct{}), done: make(chan struct{}), stop: stop, declaredSources: options.Publishing}
	room.delivery = startDelivery(room, options, runner.Loop, func(slot int) { room.core.RequestSlotKeyframe(slot) })
	socket := &mediaSocket{
		runner:           runner,
		handleDatagram:   func(source netip.AddrPort, packet []byte) { room.core.HandleDatagram(source, packet) },
		handlePortChange: func() { room.core.HandleMediaAddressChange() },
	}
	var listenErr error
	socket.current, listenErr = socket.openPort()
	random := csprng.New()
	room.dialer = &wsdialer.Dialer{
		URLs: urls, FirstIndex: random.IntN(len(urls)), Post: runner.Post, HTTPClient: options.HTTPClient, PrefersNearest: true, SendsEarlyJoin: true,
		HandleError: func(err error) { room.retryCause = err },
	}
	room.core = sdk.New(sdk.Environment{
		Loop: runner.Loop, Random: random, Dialer: room.dialer, GatewayCount: len(room.dialer.URLs),
		Socket: socket, Crypto: dtls.NewSuite(certificate, runner.Post),
	}, room.buildConfig(options))
	go func() {
		runner.Run(ctx)
		close(room.done)
		room.delivery.finish()
	}()
	// The runner has been started in any case, because it closes its descriptors only when Run returns.
	if listenErr != nil {
		stop()
		return nil, fmt.Errorf("open the media socket: %w", listenErr)
	}
	runner.Post(room.core.Join)
	return room, nil
}

func (r *Room) buildConfig(options Options) sdk.Config {
	config := sdk.Config{
		Token: options.Token, ReturnToken: options.ReturnToken, Name: options.Name, Publishing: options.Publishing,
		VideoSlots: options.VideoSlots, IsSignallingOnly: options.IsSignallingOnly, GetWriteDelay: options.GetWriteDelay,
		Uplink: uplink.Config{Camera: options.Camera, Screen: options.Screen, Fallback: options.Fallback, HasCustomLayers: true},
		Downlink: downlink.Config{
			Capabilities:     profile.Capabilities{HasAudioRED: true, HasAudioNACK: true, HasULPFEC: true, HasCapture: true},
			HandleAudioFrame: r.delivery.queueAudio, HandleVideoFrame: r.delivery.queueVideo,
		},
		HandleEvent: r.handleEvent, HandleInterruption: func(event AudioInterrupted) { r.delivery.queueEvent(event) },
	}
	config.Downlink.Capabilities.HasAllAudio = options.ReceivesAllAudio
	config.Downlink.HandleActivity = func(packet activity.Packet) { r.delivery.queueEvent(sdk.ActivityReported{Packet: packet}) }
	if options.HandleShownFrame != nil {
		config.HandleShownFrame, config.Downlink.Capabilities.HasPlayoutDelay = r.delivery.queueShownVideo, true
	}
	return config
}
