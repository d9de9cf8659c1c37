package process

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/protocol"
)

func TestGoSDKKeepsAVoiceAndAScreensSoundApartThroughACrash(t *testing.T) {
	// Each is one Opus packet of 20 ms, whose second byte names its source.
	voice, sound := []byte{0xf8, 1}, []byte{0xfc, 2}
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 2})
	connect := func(identity string, options client.Options) *client.Room {
		options.URLs, options.Token = cluster.GatewayURLs, signRoomToken(t, cluster, identity, time.Hour)
		room, err := client.Connect(t.Context(), options)
		requireNoError(t, err)
		t.Cleanup(room.Close)
		return room
	}
	presenter := connect("presenter", client.Options{Publishing: protocol.Publishing{Microphone: true, Screen: true}})
	var voiceCount, soundCount, wrongCount atomic.Int64
	countFrames := func(count *atomic.Int64, expected []byte) func(*client.Room, *client.ReceivedAudio) {
		return func(_ *client.Room, frame *client.ReceivedAudio) {
			if count.Add(1); !bytes.Equal(frame.Data, expected) || frame.MemberID != presenter.GetMemberID() {
				wrongCount.Add(1)
			}
		}
	}
	connect("listener", client.Options{HandleAudioFrame: countFrames(&voiceCount, voice), HandleScreenAudioFrame: countFrames(&soundCount, sound)})
	go func() {
		for presenter.SendAudio(client.AudioFrame{Data: voice, Level: 30}) == nil && presenter.SendAudio(client.AudioFrame{Data: sound, Level: 30, IsScreen: true}) == nil {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	waitForBoth := func() {
		voiceCount.Store(0)
		soundCount.Store(0)
		waitUntil(t, "half a second of both sources", func() bool { return min(voiceCount.Load(), soundCount.Load()) >= 25 })
	}
	waitForBoth()
	findOwner(t, cluster).Kill()
	waitForBoth()
	if actual := wrongCount.Load(); actual > 0 {
		t.Errorf("%d frames reached the wrong handler or named another member", actual)
	}
}
