package process

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/protocol"
)

// keyframeHeader starts a VP8 keyframe of 320x180.
var keyframeHeader = binary.LittleEndian.AppendUint32([]byte{0x10, 0, 0, 0x9d, 0x01, 0x2a}, 180<<16|320)

// sdkMember is a user of the public Go SDK, with everything that it has received.
type sdkMember struct {
	*client.Room

	mutex                  sync.Mutex
	events                 []client.Event
	audioCount, videoCount int
}

func signRoomToken(t *testing.T, cluster *devcluster.Cluster, identity string, lifetime time.Duration) string {
	t.Helper()
	token, err := cluster.Keyring.SignAccessToken(protocol.AccessClaims{
		Room: "standup", Identity: identity, Rights: protocol.Rights{CanPublish: true, CanSubscribe: true, CanSendData: true},
	}, time.Now().Add(lifetime))
	requireNoError(t, err)
	return token
}

func connectMember(t *testing.T, cluster *devcluster.Cluster, identity string) *sdkMember {
	t.Helper()
	member := &sdkMember{}
	record := func(change func()) {
		member.mutex.Lock()
		defer member.mutex.Unlock()
		change()
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var err error
	member.Room, err = client.Connect(ctx, client.Options{
		URLs: cluster.GatewayURLs, Token: signRoomToken(t, cluster, identity, time.Hour),
		Publishing: protocol.Publishing{Microphone: true, Camera: true},
		Camera:     client.VideoConfig{Layers: []client.Layer{{Width: 320, Height: 180, MaxBitrate: 150_000}}},
		HandleEvent: func(_ *client.Room, event client.Event) {
			record(func() { member.events = append(member.events, event) })
		},
		HandleAudioFrame: func(*client.Room, *client.ReceivedAudio) { record(func() { member.audioCount++ }) },
		HandleVideoFrame: func(*client.Room, *client.ReceivedVideo) { record(func() { member.videoCount++ }) },
	})
	requireNoError(t, err)
	t.Cleanup(member.Close)
	return member
}

func getMemberEvents[T client.Event](member *sdkMember) (events []T) {
	member.mutex.Lock()
	defer member.mutex.Unlock()
	for _, event := range member.events {
		if typed, ok := event.(T); ok {
			events = append(events, typed)
		}
	}
	return events
}

// sendMedia sends speech and a camera until the room ends.
func (m *sdkMember) sendMedia() {
	for range time.Tick(20 * time.Millisecond) {
		target, err := m.PollEncoderTarget(protocol.SourceCamera)
		if err != nil {
			return
		}
		_ = m.SendAudio(client.AudioFrame{Level: 25, IsVoice: true, Data: bytes.Repeat([]byte{0x78}, 80)})
		frame := client.VideoFrame{Source: protocol.SourceCamera, IsKeyframe: target.IsKeyframe, CaptureTime: client.ReadClock(), Data: bytes.Repeat([]byte{0x11}, 300)}
		if target.IsKeyframe {
			copy(frame.Data, keyframeHeader)
		}
		if !target.IsDropped && target.Bitrates[0] > 0 {
			_ = m.SendVideo(frame)
		}
	}
}

func (m *sdkMember) waitForMedia(t *testing.T) {
	t.Helper()
	m.mutex.Lock()
	m.audioCount, m.videoCount = 0, 0
	m.mutex.Unlock()
	waitUntil(t, "one second of audio and video", func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return m.audioCount >= 50 && m.videoCount >= 50
	})
}

// startCall returns a protected call in which sender's media reaches receiver.
func startCall(t *testing.T) (cluster *devcluster.Cluster, sender, receiver *sdkMember) {
	t.Helper()
	cluster = startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 2, SFUCount: 2})
	sender, receiver = connectMember(t, cluster, "ada"), connectMember(t, cluster, "bob")
	go sender.sendMedia()
	requireNoError(t, receiver.Subscribe(protocol.Tile{Track: protocol.Track{MemberID: sender.GetMemberID(), Source: protocol.SourceCamera}, Height: 180}))
	receiver.waitForMedia(t)
	for _, member := range []*sdkMember{sender, receiver} {
		waitUntil(t, "a standby", func() bool { return len(getMemberEvents[client.ProtectionChanged](member)) > 0 })
	}
	return cluster, sender, receiver
}
