// Package client is the Go SDK of Steadycall. A Room joins a call, follows its
// roster, exchanges data messages, and sends and receives encoded media. It
// survives the failure of gateways and forwarding nodes by itself.
package client

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/sdk/downlink"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/sdk/wsdialer"
	"github.com/curvato/steadycall/internal/transport/dtls"
	"github.com/curvato/steadycall/internal/transport/udp"
	"github.com/curvato/steadycall/protocol"
)

// socketBufferSize holds the keyframes of a full grid.
const socketBufferSize = 1 << 20

// ErrClosed is returned by requests after the Room has ended.
var ErrClosed = sdk.ErrClosed

// Options configure a Room.
type Options struct {
	// URLs are the base URLs of gateways, such as https://calls.example.com. A reconnection takes the next.
	URLs  []string
	Token string
	// Name is the display name. A name in the token takes precedence.
	Name string
	// Publishing lists the sources that are on at the start.
	Publishing protocol.Publishing
	// Camera and Screen describe the encoders. A source without layers cannot be sent.
	Camera, Screen VideoConfig
	// VideoSlots is the most tiles that can play at once; 0 means protocol.DefaultVideoSlots.
	VideoSlots int
	// IsSignallingOnly joins for the roster and data messages, without media.
	IsSignallingOnly bool
	// HTTPClient opens the WebSockets; nil means http.DefaultClient.
	HTTPClient *http.Client

	// The handlers are optional. They run in order on one goroutine, which may
	// call any method of the Room, and they own their arguments. Frames are
	// dropped while maxPendingFrames of them wait for a handler.
	HandleEvent      func(room *Room, event Event)
	HandleAudioFrame func(room *Room, frame *ReceivedAudio)
	HandleVideoFrame func(room *Room, frame *ReceivedVideo)
}

// Room is one member's connection to a call. Its methods are safe for concurrent use.
type Room struct {
	runner   *udp.Runner
	core     *sdk.Client
	delivery *delivery
	joined   chan struct{}
	// done is closed when the loop has ended; core and err are read-only from then on.
	done chan struct{}
	stop context.CancelFunc
	err  error
	// retryCause is why the latest attempt to join failed.
	retryCause error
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
		room.Close()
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
	if err := validateVideo(options.Camera, options.Screen); err != nil {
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
	room := &Room{runner: runner, joined: make(chan struct{}), done: make(chan struct{}), stop: stop}
	room.delivery = startDelivery(room, options)
	socket, err := runner.Listen(udp.Config{Address: netip.AddrPortFrom(netip.IPv6Unspecified(), 0), BufferSize: socketBufferSize},
		func(source netip.AddrPort, packet []byte) { room.core.HandleDatagram(source, packet) })
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	random := rand.New(rand.NewChaCha8(seed))
	dialer := &wsdialer.Dialer{
		URLs: urls, FirstIndex: random.IntN(len(urls)), Post: runner.Post, HTTPClient: options.HTTPClient,
		HandleError: func(err error) { room.retryCause = err },
	}
	room.core = sdk.New(sdk.Environment{
		Loop: runner.Loop, Random: random, Dialer: dialer, Socket: datagramSocket{socket}, Crypto: dtls.NewSuite(certificate, runner.Post),
	}, room.buildConfig(options))
	go func() {
		runner.Run(ctx)
		close(room.done)
		room.delivery.finish()
	}()
	if err != nil {
		stop()
		return nil, fmt.Errorf("open the media socket: %w", err)
	}
	runner.Post(room.core.Join)
	return room, nil
}

type datagramSocket struct{ *udp.Socket }

func (s datagramSocket) SendDatagram(destination netip.AddrPort, payload []byte) {
	s.Send(destination, payload)
}

func (r *Room) buildConfig(options Options) sdk.Config {
	return sdk.Config{
		Token: options.Token, Name: options.Name, Publishing: options.Publishing,
		VideoSlots: options.VideoSlots, IsSignallingOnly: options.IsSignallingOnly,
		Uplink: uplink.Config{Camera: options.Camera, Screen: options.Screen},
		Downlink: downlink.Config{
			Capabilities:     profile.Capabilities{HasAudioRED: true, HasAudioNACK: true, HasULPFEC: true},
			HandleAudioFrame: r.delivery.queueAudio, HandleVideoFrame: r.delivery.queueVideo,
		},
		HandleEvent: r.handleEvent,
	}
}

func (r *Room) handleEvent(event sdk.Event) {
	switch event := event.(type) {
	case sdk.Joined:
		close(r.joined)
	case sdk.Refused:
		r.retryCause = &event.Error
	case sdk.Closed:
		if event.Error != nil {
			r.err = event.Error
		}
		r.stop()
	case sdk.SessionConnected:
		event.KeyingMaterial = nil // The keys stay inside the SDK.
		r.delivery.queueEvent(event)
		return
	}
	r.delivery.queueEvent(event)
}

// runOnLoop calls action on the Room's loop and waits for it. It returns ErrClosed if the loop has ended.
func (r *Room) runOnLoop(action func() error) error {
	result := make(chan error, 1)
	r.runner.Post(func() { result <- action() })
	select {
	case err := <-result:
		return err
	case <-r.done:
		if len(result) > 0 {
			return <-result
		}
		return ErrClosed
	}
}

// GetMemberID returns the ID of the Room's own roster entry.
func (r *Room) GetMemberID() (memberID protocol.MemberID) {
	if r.runOnLoop(func() error { memberID = r.core.GetMemberID(); return nil }) != nil {
		return r.core.GetMemberID()
	}
	return memberID
}

// GetMembers returns the roster in join order, or nil after the Room has ended.
func (r *Room) GetMembers() (members []protocol.Member) {
	_ = r.runOnLoop(func() error {
		snapshot, _ := r.core.GetRoster()
		members = append(members, snapshot...)
		return nil
	})
	return members
}

// SendData sends text once and in order to the recipients, or to every other member if there are none.
func (r *Room) SendData(topic, text string, recipients ...protocol.MemberID) error {
	return r.runOnLoop(func() error { return r.core.SendData(topic, text, recipients) })
}

// HandleNetworkChange tells the Room that this machine's address has changed,
// so that it moves the call without waiting for a timeout.
func (r *Room) HandleNetworkChange() { r.runner.Post(r.core.HandleNetworkChange) }

// Leave removes the member, and returns when that is committed. If ctx ends first it closes the Room.
func (r *Room) Leave(ctx context.Context) error {
	r.runner.Post(r.core.Leave)
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		r.Close()
		return fmt.Errorf("leave the room: %w", ctx.Err())
	}
}

// Close ends the Room without telling the server, which removes the member after a timeout.
func (r *Room) Close() {
	r.runner.Post(r.core.Close)
	<-r.done
}

// Done is closed when the Room has ended.
func (r *Room) Done() <-chan struct{} { return r.done }

// GetError returns why the server ended the Room, as a *protocol.Error. It is
// nil before Done, and after Leave or Close.
func (r *Room) GetError() error {
	select {
	case <-r.done:
		return r.err
	default:
		return nil
	}
}
