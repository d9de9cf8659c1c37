package process

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

// sendDatedPictures sends frames of frameSize bytes that end with their capture time, until ctx or the room has ended.
func sendDatedPictures(ctx context.Context, room *client.Room, source protocol.Source, interval time.Duration, frameSize int) {
	for range time.Tick(interval) {
		target, err := room.PollEncoderTarget(source)
		if err != nil || ctx.Err() != nil {
			return
		}
		if target.IsDropped || target.Bitrates[0] == 0 {
			continue
		}
		captureTime, data := client.ReadClock(), bytes.Repeat([]byte{0x11}, frameSize)
		if target.IsKeyframe {
			copy(data, keyframeHeader)
		}
		data = binary.BigEndian.AppendUint64(data, uint64(captureTime))
		_ = room.SendVideo(client.VideoFrame{Source: source, IsKeyframe: target.IsKeyframe, CaptureTime: captureTime, Data: data})
	}
}

func getTrueCaptureTime(frame *client.ReceivedVideo) client.Time {
	return client.Time(binary.BigEndian.Uint64(frame.Data[len(frame.Data)-8:]))
}

// frameLog records the frames of one handler.
type frameLog struct {
	mutex  sync.Mutex
	frames []*client.ReceivedVideo
}

func (l *frameLog) addFrame(_ *client.Room, frame *client.ReceivedVideo) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.frames = append(l.frames, frame)
}

func (l *frameLog) listFrames() []*client.ReceivedVideo {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.frames)
}

func (l *frameLog) waitForFreshFrames(t *testing.T) {
	t.Helper()
	startTime := client.ReadClock()
	waitUntil(t, "20 fresh frames", func() bool {
		return len(slices.DeleteFunc(l.listFrames(), func(frame *client.ReceivedVideo) bool { return getTrueCaptureTime(frame) < startTime })) >= 20
	})
}

// startViewedCamera connects a viewer with options to a sender that declares a camera and a fallback stream.
func startViewedCamera(t *testing.T, options client.Options) (*devcluster.Cluster, *client.Room) {
	t.Helper()
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 2})
	connect := func(identity string, options client.Options) *client.Room {
		options.URLs, options.Token = cluster.GatewayURLs, signRoomToken(t, cluster, identity, time.Hour)
		room, err := client.Connect(t.Context(), options)
		requireNoError(t, err)
		t.Cleanup(room.Close)
		return room
	}
	sender := connect("sender", client.Options{
		Publishing: protocol.Publishing{Camera: true},
		Camera:     client.VideoConfig{Layers: []client.Layer{{Width: 320, Height: 180, MaxBitrate: 120_000}}},
		Fallback:   client.VideoConfig{Layers: []client.Layer{{Width: 160, Height: 90, MaxBitrate: 20_000}}},
	})
	track := protocol.Track{MemberID: sender.GetMemberID(), Source: protocol.SourceCamera}
	requireNoError(t, connect("viewer", options).Subscribe(protocol.Tile{Track: track, Height: 180}))
	return cluster, sender
}

func TestGoSDKHasOneClockThroughACrash(t *testing.T) {
	var received frameLog
	cluster, sender := startViewedCamera(t, client.Options{HandleVideoFrame: received.addFrame})
	go sendDatedPictures(t.Context(), sender, protocol.SourceCamera, 33*time.Millisecond, 400)
	received.waitForFreshFrames(t)
	findOwner(t, cluster).Kill()
	received.waitForFreshFrames(t)

	// A busy machine delays the first frames of each node. The forwarder's tests have the exact bounds.
	const maxError = time.Second
	frames := received.listFrames()
	for _, frame := range frames {
		elapsed := time.Duration(int32(frame.Timestamp-frames[0].Timestamp)) * time.Second / profile.VideoClockRate
		clockError, timestampError := frame.CaptureTime.Sub(getTrueCaptureTime(frame)), elapsed-frame.CaptureTime.Sub(frames[0].CaptureTime)
		if frame.Source != protocol.SourceCamera || clockError.Abs() > maxError || timestampError.Abs() > maxError {
			t.Fatalf("frame %d has source %q, a CaptureTime off by %v and a Timestamp off by %v", frame.ID, frame.Source, clockError, timestampError)
		}
	}
}

func TestGoSDKShowsTheFallbackStreamOnceTheCameraHasStalled(t *testing.T) {
	const fallbackFrameSize = 150
	var decoded, shown frameLog
	_, sender := startViewedCamera(t, client.Options{HandleVideoFrame: decoded.addFrame, HandleShownFrame: shown.addFrame})
	go sendDatedPictures(t.Context(), sender, protocol.SourceFallback, 66*time.Millisecond, fallbackFrameSize)
	cameraContext, stopCamera := context.WithCancel(t.Context())
	go sendDatedPictures(cameraContext, sender, protocol.SourceCamera, 33*time.Millisecond, 400)
	shown.waitForFreshFrames(t)
	stopCamera()
	shown.waitForFreshFrames(t)

	shownFrames, decodedFrames := shown.listFrames(), decoded.listFrames()
	for index, frame := range shownFrames {
		if index > 0 && getTrueCaptureTime(frame) < getTrueCaptureTime(shownFrames[index-1]) {
			t.Errorf("shown frame %d is older than the one before it", index)
		}
		if !slices.ContainsFunc(decodedFrames, func(other *client.ReceivedVideo) bool {
			return other.Slot == frame.Slot && other.ID == frame.ID && bytes.Equal(other.Data, frame.Data)
		}) {
			t.Errorf("shown frame %d of slot %d was not passed to HandleVideoFrame", frame.ID, frame.Slot)
		}
	}
}
