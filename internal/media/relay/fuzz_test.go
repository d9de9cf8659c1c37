package relay

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/coding"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/egress"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/relay/channel"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// mirrorHost gives a bridge's entries to one mirror, and is that mirror's audio sink.
type mirrorHost struct {
	engine ingest.Engine
	room   egress.Room
	mirror *ingest.Mirror
}

func newMirrorHost(loop *eventloop.Loop) *mirrorHost {
	h := &mirrorHost{engine: ingest.Engine{Worker: &connection.Worker{Loop: loop, Counters: &connection.Counters{}}}}
	h.room.Initialize(egress.NewEngine(&h.engine), func(*ingest.Track) {})
	return h
}

func (*mirrorHost) HandleSpeech(*ingest.Microphone)                                    {}
func (*mirrorHost) HandleFrame(eventloop.Time, *ingest.Microphone, *ingest.AudioFrame) {}
func (*mirrorHost) RemoveSource(*ingest.Microphone)                                    {}

func (h *mirrorHost) handleBatch(batch *Batch) {
	for _, entry := range batch.Entries {
		switch {
		case h.mirror == nil && entry.State != nil:
			h.mirror = ingest.NewMirror(&h.engine, h.room.AcquireSenderTracks(1), h, entry.State, true)
		case h.mirror == nil:
		case entry.State != nil:
			h.mirror.SetState(entry.State)
		case entry.Chain != nil:
			h.mirror.FillScreenCache(entry.Chain)
		default:
			h.mirror.HandlePacket(entry.Packet)
			h.mirror.HandleTick(h.engine.Loop.Now())
		}
	}
}

// buildSeedScript returns one message of each kind, for FuzzMessages.
func buildSeedScript() (script []byte) {
	h := newMirrorHost(eventloop.New(1))
	var uplink ingest.Uplink
	var link transmit.Link
	client := connection.NewState(h.engine.Worker, connection.Config{Rights: protocol.Rights{CanPublish: true}}, nil)
	link.Initialize(&client, nil, nil, nil)
	encodings := protocol.Encodings{
		Camera: make([]protocol.Encoding, profile.CameraLayerCount), Screen: make([]protocol.Encoding, profile.ScreenLayerCount),
	}
	uplink.Initialize(ingest.Config{Engine: &h.engine, Client: &client, Downlink: &link, Audio: h, Tracks: h.room.AcquireSenderTracks(1)},
		&connection.Replica{Encodings: encodings, Uplinks: []connection.UplinkStream{
			{SSRC: 7}, {SSRC: 8, MediaIndex: profile.CameraIndex}, {SSRC: 9, MediaIndex: profile.ScreenIndex},
		}})
	uplink.SetPublishing(protocol.Publishing{Microphone: true, Camera: true, Screen: true})
	header := rtppacket.Header{SSRC: 9, PayloadType: profile.PayloadTypeVP8, Marker: true}
	entry := Entry{
		MemberID: 1, State: uplink.GetSenderState(1), Label: ingest.PacketLabel{IsVideo: true, TrackIndex: 1},
		Packet: append(header.Append(nil), "\x10\x10\x00\x00\x9d\x01\x2a\x40\x01\xb4\x00"...),
	}
	for serial, kind := range []messageKind{
		kindDemand, kindSubscribe, kindReport, kindState, kindPacket, kindChainRequest, kindChain, kindEnd,
	} {
		m := message{
			kind: kind, originIndex: 1, owner: ownerID{epoch: 1}, serial: int64(serial), entry: entry, chainLength: 1,
			demand: ingest.Demand{ID: protocol.Track{MemberID: 1, Source: protocol.SourceScreen}, TileCount: 1},
		}
		encoder := coding.NewEncoder(nil, 1)
		m.code(&encoder)
		script = append(append(script, byte(len(encoder.GetData()))), encoder.GetData()...)
	}
	return script
}

// FuzzMessages gives a bridge arbitrary messages of two peers, each after its 8-bit size, and passes the result to a
// mirror. Everything that decodes must also be encoded so that it decodes again.
func FuzzMessages(f *testing.F) {
	f.Add(buildSeedScript())
	f.Fuzz(func(t *testing.T, script []byte) {
		loop := eventloop.New(eventloop.Time(time.Hour))
		topology := Topology{Own: Endpoint{Epoch: 1}}
		for index := range 2 {
			address := netip.AddrPortFrom(netip.IPv6Loopback(), 1)
			topology.Others = append(topology.Others, Section{Endpoint: Endpoint{Index: 1 + index, Epoch: 1, Address: address}})
		}
		b := NewBridge(Config{
			Loop: loop, Random: rand.New(rand.NewPCG(1, 2)), Send: func(netip.AddrPort, []byte) {}, Deliver: newMirrorHost(loop).handleBatch,
			GetReceiverLimit: func() bwe.Bitrate { return bwe.MinEstimate },
		}, topology)
		_ = b.HandleDatagram(script)
		greeting := coding.NewDecoder(script, 0)
		new(Endpoint).code(&greeting)
		for sequence := int64(0); len(script) > 1; sequence++ {
			end := min(1+int(script[0]), len(script))
			var m message
			decoder, encoder := coding.NewDecoder(script[1:end], loop.Now()), coding.NewEncoder(nil, loop.Now())
			if m.code(&decoder); decoder.GetError() == nil {
				m.code(&encoder)
				decoder = coding.NewDecoder(encoder.GetData(), loop.Now())
				if new(message).code(&decoder); decoder.GetError() != nil {
					t.Fatalf("message %+v: %v", m, decoder.GetError())
				}
			}
			b.handleMessage(b.peers[1+int(sequence%2)], channel.Message{Data: script[1:end], Sequence: sequence, SendTime: loop.Now()})
			script = script[end:]
			loop.RunFor(time.Duration(end) * 20 * time.Millisecond)
		}
	})
}
