package process

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/protocol"
)

// cameraMember sends small delta frames and keyframes of keyframeSize bytes, and counts what it receives.
type cameraMember struct {
	*client.Room

	keyframeSize, sentKeyframeCount                     atomic.Int64
	frameCount, lastKeyframeSize, dataSize, rejoinCount atomic.Int64
}

func connectCamera(t *testing.T, cluster *devcluster.Cluster, url, identity string, keyframeSize int64) *cameraMember {
	t.Helper()
	m := &cameraMember{}
	m.keyframeSize.Store(keyframeSize)
	var err error
	m.Room, err = client.Connect(t.Context(), client.Options{
		URLs: []string{url}, Token: signRoomToken(t, cluster, identity, time.Hour), Publishing: protocol.Publishing{Camera: true},
		Camera: client.VideoConfig{Layers: []client.Layer{{Width: 320, Height: 180, MaxBitrate: 2_500_000}}},
		HandleEvent: func(_ *client.Room, event client.Event) {
			switch event := event.(type) {
			case client.DataReceived:
				m.dataSize.Store(int64(len(event.Data.Text)))
			case client.Rejoining:
				m.rejoinCount.Add(1)
			}
		},
		HandleVideoFrame: func(_ *client.Room, frame *client.ReceivedVideo) {
			if m.frameCount.Add(1); frame.IsKeyframe {
				m.lastKeyframeSize.Store(int64(len(frame.Data)))
			}
		},
	})
	requireNoError(t, err)
	t.Cleanup(m.Close)
	go m.sendFrames()
	return m
}

func (m *cameraMember) sendFrames() {
	for range time.Tick(33 * time.Millisecond) {
		target, err := m.PollEncoderTarget(protocol.SourceCamera)
		if err != nil {
			return
		}
		if target.IsDropped || target.Bitrates[0] == 0 {
			continue
		}
		data := bytes.Repeat([]byte{0x11}, 2300)
		if target.IsKeyframe {
			m.sentKeyframeCount.Add(1)
			data = make([]byte, m.keyframeSize.Load())
			copy(data, keyframeHeader)
		}
		_ = m.SendVideo(client.VideoFrame{Source: protocol.SourceCamera, IsKeyframe: target.IsKeyframe, CaptureTime: client.ReadClock(), Data: data})
	}
}

// subscribeInRing makes each member watch the next one.
func subscribeInRing(t *testing.T, members []*cameraMember) {
	t.Helper()
	for index, member := range members {
		track := protocol.Track{MemberID: members[(index+1)%len(members)].GetMemberID(), Source: protocol.SourceCamera}
		requireNoError(t, member.Subscribe(protocol.Tile{Track: track, Height: 180}))
	}
}

func waitForFrames(t *testing.T, members []*cameraMember, frameCount int64) {
	t.Helper()
	for _, member := range members {
		member.frameCount.Store(0)
	}
	for index, member := range members {
		waitUntil(t, fmt.Sprint(frameCount, " frames at member ", index), func() bool { return member.frameCount.Load() >= frameCount })
	}
}
