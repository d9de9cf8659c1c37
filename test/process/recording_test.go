package process

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/recording"
	"github.com/curvato/steadycall/internal/recording/webm/webmtest"
	"github.com/curvato/steadycall/protocol"
)

// recorderProcess is one 'steadycall record'.
type recorderProcess struct {
	*exec.Cmd
	t               testing.TB
	outputDirectory string
	log             strings.Builder
}

func startRecorderProcess(t testing.TB, cluster *devcluster.Cluster, arguments ...string) *recorderProcess {
	return startRecorderAt(t, cluster, cluster.GatewayURLs, arguments...)
}

func startRecorderAt(t testing.TB, cluster *devcluster.Cluster, urls []string, arguments ...string) *recorderProcess {
	p := &recorderProcess{t: t, outputDirectory: t.TempDir()}
	p.Cmd = exec.CommandContext(t.Context(), executable, slices.Concat([]string{
		"record", "--url", strings.Join(urls, ","), "--secrets.token-key-files", cluster.TokenKeyFile, "--output", p.outputDirectory,
	}, arguments)...)
	p.Stderr = &p.log
	requireNoError(t, p.Start())
	t.Cleanup(func() {
		if _ = p.Wait(); t.Failed() {
			t.Logf("log of the recorder:\n%s", p.log.String())
		}
	})
	return p
}

// readManifest returns that of the process's first recording, or an empty one.
func (p *recorderProcess) readManifest() (manifest *recording.Manifest, directory string) {
	paths, _ := filepath.Glob(filepath.Join(p.outputDirectory, "*", "manifest.json"))
	if len(paths) == 0 {
		return &recording.Manifest{}, ""
	}
	manifest, err := recording.ReadManifest(filepath.Dir(paths[0]))
	requireNoError(p.t, err)
	return manifest, filepath.Dir(paths[0])
}

// countTracksAfter returns the number of files that have media from after minTime.
func (p *recorderProcess) countTracksAfter(minTime time.Time) (count int) {
	manifest, _ := p.readManifest()
	for _, track := range manifest.Tracks {
		if track.File != "" && manifest.StartTime.Add(time.Duration(track.StartMillis+track.DurationMillis)*time.Millisecond).After(minTime) {
			count++
		}
	}
	return count
}

// sendDatedSpeech sends packets that end with their capture time, until the room has ended.
func sendDatedSpeech(room *client.Room, level uint8) {
	for captureTime := client.ReadClock(); ; captureTime = captureTime.Add(20 * time.Millisecond) {
		time.Sleep(captureTime.Sub(client.ReadClock()))
		data := binary.BigEndian.AppendUint64(append([]byte{0x78}, make([]byte, 71)...), uint64(captureTime))
		if room.SendAudio(client.AudioFrame{Data: data, Level: level, IsVoice: true, CaptureTime: captureTime}) != nil {
			return
		}
	}
}

func connectSpeaker(t testing.TB, cluster *devcluster.Cluster, index int, publishing protocol.Publishing, cameraBitrate client.Bitrate) *client.Room {
	claims := protocol.AccessClaims{Room: "standup", Identity: fmt.Sprint("speaker-", index), Rights: protocol.GetDefaultRights()}
	claims.Rights.IsHost = index == 0
	token, err := cluster.Keyring.SignAccessToken(claims, time.Now().Add(time.Hour))
	requireNoError(t, err)
	room, err := client.Connect(t.Context(), client.Options{
		URLs: cluster.GatewayURLs, Token: token, Publishing: publishing,
		Camera: client.VideoConfig{Layers: []client.Layer{{Width: 320, Height: 180, MaxBitrate: cameraBitrate}}},
	})
	requireNoError(t, err)
	t.Cleanup(room.Close)
	go sendDatedSpeech(room, uint8(10+4*(index%8)))
	go sendDatedPictures(t.Context(), room, protocol.SourceCamera, time.Second/30, int(cameraBitrate/8/30))
	return room
}

// listTimeErrors returns, in ascending order, how much later than its true capture time the file has each frame from after minTime.
func listTimeErrors(t testing.TB, manifest *recording.Manifest, directory string, track *recording.Track, minTime time.Time) (timeErrors []time.Duration) {
	_, frames := webmtest.ReadFile(t, filepath.Join(directory, track.File))
	for _, frame := range frames {
		// A shorter frame is a silence.
		if len(frame.Data) < 8 {
			continue
		}
		if captureTime := time.Unix(0, int64(binary.BigEndian.Uint64(frame.Data[len(frame.Data)-8:]))); captureTime.After(minTime) {
			timeErrors = append(timeErrors, manifest.StartTime.Add(time.Duration(track.StartMillis)*time.Millisecond+frame.Time).Sub(captureTime))
		}
	}
	slices.Sort(timeErrors)
	return timeErrors
}

func TestRecordingHasEverySpeakerThroughTheCrashOfANodeAndOfTheRecorder(t *testing.T) {
	const speakerCount, trackCount = 8, 9
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 3, SectionSize: 5})
	host := connectSpeaker(t, cluster, 0, protocol.Publishing{Microphone: true, Camera: true}, 100_000)
	for index := 1; index < speakerCount; index++ {
		connectSpeaker(t, cluster, index, protocol.Publishing{Microphone: true}, 100_000)
	}
	waitForTracks := func(recorder *recorderProcess) {
		minTime := time.Now().Add(2 * time.Second)
		waitUntil(t, "fresh media in every file", func() bool { return recorder.countTracksAfter(minTime) == trackCount })
	}
	startRecording := func() *recorderProcess {
		recorder := startRecorderProcess(t, cluster)
		waitUntil(t, "a recording", func() bool {
			err := host.StartRecording(t.Context())
			if refusal, _ := errors.AsType[*protocol.Error](err); refusal == nil || refusal.Code != protocol.ErrorNoRecorder {
				requireNoError(t, err)
			}
			_, directory := recorder.readManifest()
			time.Sleep(protocol.CommandInterval)
			return directory != "" && host.IsRecording()
		})
		return recorder
	}
	first := startRecording()
	waitForTracks(first)
	findOwner(t, cluster).Kill()
	crashTime := time.Now()
	waitForTracks(first)
	requireNoError(t, first.Process.Kill())

	second := startRecording()
	waitForTracks(second)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err := host.StopRecording(ctx)
	requireNoError(t, err)
	waitUntil(t, "the end of the recording", func() bool {
		manifest, _ := second.readManifest()
		return manifest.Status == recording.StatusComplete && !host.IsRecording()
	})

	for _, recorder := range []*recorderProcess{first, second} {
		manifest, directory := recorder.readManifest()
		medianErrors := map[recording.Source]time.Duration{}
		for _, track := range manifest.Tracks {
			timeErrors := listTimeErrors(t, manifest, directory, track, crashTime)
			t.Logf("%s: %d frames with errors from %s to %s, and gaps %v", track.File, len(timeErrors), timeErrors[0], timeErrors[len(timeErrors)-1], track.Gaps)
			if track.MemberID == host.GetMemberID() {
				medianErrors[track.Source] = timeErrors[len(timeErrors)/2]
			}
		}
		t.Logf("gaps of the recording: %v", manifest.Gaps)
		if skew := medianErrors[recording.SourceMicrophone] - medianErrors[recording.SourceCamera]; skew.Abs() > 50*time.Millisecond {
			t.Errorf("after the crash the audio is %s later than the video", skew)
		}
	}
}

func TestRecordCommandReportsEachFailure(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 1})
	arguments := []string{"record", "standup", "--url", cluster.GatewayURLs[0], "--secrets.token-key-files", cluster.TokenKeyFile, "--output"}
	outputDirectory := t.TempDir()
	expectCommandFailure(t, `room "standup" has no members`, append(arguments, outputDirectory)...)
	expectCommandFailure(t, "the output directory is not writable", append(arguments, cluster.TokenKeyFile)...)
	expectCommandFailure(t, "is reserved for the recorder", "token", "--secrets.token-key-files", cluster.TokenKeyFile, "--room", "r", "--identity", protocol.RecorderIdentity)
	connectSpeaker(t, cluster, 0, protocol.Publishing{}, 100_000)
	err := admin.Client{URL: cluster.GatewayURLs[0], Token: cluster.AdminToken}.Call(t.Context(), &struct{}{}, "start-recording", "standup")
	if refusal, _ := errors.AsType[*protocol.Error](err); refusal == nil || refusal.Code != protocol.ErrorNoRecorder {
		t.Errorf("the error of a start without a recorder is %v, expected %s", err, protocol.ErrorNoRecorder)
	}
	if entries, _ := os.ReadDir(outputDirectory); len(entries) > 0 {
		t.Errorf("the output directory has %v, expected nothing", entries)
	}
}
