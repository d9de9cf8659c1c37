package process

import (
	"syscall"
	"testing"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/recording"
	"github.com/curvato/steadycall/protocol"
)

func TestRecordRoomContinuesUntilItsRecordingHasEnded(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 1})
	speaker := connectSpeaker(t, cluster, 0, protocol.Publishing{Microphone: true}, 100_000)
	recorder := startRecorderProcess(t, cluster, "standup")
	m := &taggedMeeting{t: t, recorders: []*recorderProcess{recorder}}
	waitForSpeech := func() {
		waitUntil(t, "a directory that is being recorded has speech", func() bool {
			for _, manifest := range m.listManifests() {
				if manifest.Status == recording.StatusRecording && len(manifest.Tracks) == 1 && manifest.Tracks[0].File != "" {
					return speaker.IsRecording()
				}
			}
			return false
		})
	}
	pauseUntilTimeout := func() {
		requireNoError(t, recorder.Process.Signal(syscall.SIGSTOP))
		waitUntil(t, "the recorder's entry has timed out", func() bool { return !speaker.IsRecording() })
	}
	waitForSpeech()
	pauseUntilTimeout()
	requireNoError(t, recorder.Process.Signal(syscall.SIGCONT))
	waitUntil(t, "a second directory", func() bool { return len(m.listManifests()) >= 2 })
	waitForSpeech()

	pauseUntilTimeout()
	requireNoError(t, admin.Client{URL: cluster.GatewayURLs[0], Token: cluster.AdminToken}.Call(t.Context(), &struct{}{}, "stop-recording", "standup"))
	requireNoError(t, recorder.Process.Signal(syscall.SIGCONT))
	requireNoError(t, recorder.Wait())
}

func TestInterruptedRecordRoomFailsUnlessItsStopIsConfirmed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 1})
	speaker := connectSpeaker(t, cluster, 0, protocol.Publishing{Microphone: true}, 100_000)
	for _, hasGateway := range []bool{true, false} {
		waitUntil(t, "the room is not being recorded", func() bool { return !speaker.IsRecording() })
		recorder := startRecorderProcess(t, cluster, "standup")
		m := &taggedMeeting{t: t, recorders: []*recorderProcess{recorder}}
		waitUntil(t, "the recording has a track", func() bool {
			for _, manifest := range m.listManifests() {
				return len(manifest.Tracks) == 1 && speaker.IsRecording()
			}
			return false
		})
		if !hasGateway {
			cluster.GetProcesses(config.RoleGateway)[0].Kill()
		}
		requireNoError(t, recorder.Process.Signal(syscall.SIGINT))
		if err := recorder.Wait(); (err == nil) != hasGateway {
			t.Errorf("the exit is %v, and hasGateway is %t", err, hasGateway)
		}
	}
}
