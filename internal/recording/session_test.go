package recording

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/at-wat/ebml-go"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/media/codec/opus"
	"github.com/curvato/steadycall/internal/recording/webm"
	"github.com/curvato/steadycall/internal/recording/webm/webmtest"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/protocol"
)

const (
	startTime     = client.Time(1_800_000_000 * time.Second)
	frameInterval = 20 * time.Millisecond
	hostileName   = "../../<b>'ada'"
)

var microphoneAndCamera = protocol.Publishing{Microphone: true, Camera: true}

// fixture runs a session in virtual time. Each frame ends with its capture time.
type fixture struct {
	*session
	t   *testing.T
	now time.Duration
	err error
	// sequence is that of the latest audio of sendMedia.
	sequence uint16
	// isCutOff stops the packets of activity reports, of which the node otherwise sends one at each tick.
	isCutOff bool
	// isDiskSlow lets time pass during a checkpoint.
	isDiskSlow bool
}

func startFixture(t *testing.T, members ...protocol.Member) *fixture {
	directory, err := createDirectory(t.TempDir(), time.Now())
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{session: newSession(directory, hostileName, startTime), t: t, now: time.Second}
	f.coverage.addReport(maxReportGap)
	f.addInput(client.Joined{Members: members})
	return f
}

func (f *fixture) addInput(input any) { f.err = errors.Join(f.err, f.handleInput(f.now, input)) }

func (f *fixture) addReports(reports ...activity.Report) {
	f.addInput(sdk.ActivityReported{Packet: activity.Packet{Time: startTime.Add(f.now), Reports: reports}})
}

func (f *fixture) changeMember(kind protocol.ChangeKind, member protocol.Member) {
	f.addInput(client.RosterChanged{Change: protocol.RosterChange{Kind: kind, Member: member}})
}

// runFor calls sendFrames, unless that is nil, in each frameInterval. It stops at an error, as a recorder does.
func (f *fixture) runFor(duration time.Duration, sendFrames func()) {
	for endTime := f.now + duration; f.now < endTime && f.err == nil; f.now += frameInterval {
		if sendFrames != nil {
			sendFrames()
		}
		if f.now%tickInterval == 0 {
			if !f.isCutOff {
				f.addReports()
			}
			f.chooseTiles(f.now)
			f.err = errors.Join(f.err, f.handleTick(f.now))
			if !f.isDiskSlow {
				f.err = errors.Join(f.err, f.waitForCheckpoint())
			}
		}
	}
}

func newAudio(id protocol.MemberID, captureTime time.Duration) *client.ReceivedAudio {
	index := captureTime / frameInterval
	return &client.ReceivedAudio{
		MemberID: id, Sequence: uint16(index), Timestamp: uint32(index * 960), CaptureTime: startTime.Add(captureTime),
		Data: binary.BigEndian.AppendUint64([]byte{0x78}, uint64(captureTime)),
	}
}

// newVideo returns a frame of member 1, which is a keyframe unless height is 0.
func newVideo(captureTime time.Duration, height uint32) *client.ReceivedVideo {
	data := []byte{0x11}
	if height != 0 {
		data = binary.LittleEndian.AppendUint32([]byte{0x10, 0, 0, 0x9d, 0x01, 0x2a}, height<<16|height*16/9)
	}
	return &client.ReceivedVideo{
		MemberID: 1, Source: protocol.SourceCamera, IsKeyframe: height != 0, CaptureTime: startTime.Add(captureTime),
		Data: binary.BigEndian.AppendUint64(data, uint64(captureTime)),
	}
}

// sendMedia sends the audio and video of member 1, with a keyframe in each second.
func (f *fixture) sendMedia() {
	var height uint32
	if f.now%time.Second == 0 {
		height = 180 << (f.now / time.Second % 3)
	}
	audio := newAudio(1, f.now)
	f.sequence++
	audio.Sequence = f.sequence
	f.addInput(audio)
	f.addInput(newVideo(f.now, height))
}

func (f *fixture) readManifest() *Manifest {
	f.t.Helper()
	manifest, err := ReadManifest(f.directory.path)
	if err != nil {
		f.t.Fatal(err)
	}
	return manifest
}

func (f *fixture) finishRecording() *Manifest {
	f.t.Helper()
	if err := f.finish(f.now, "stopped", f.err); err != nil {
		f.t.Fatal(err)
	}
	return f.readManifest()
}

// checkTimes returns the number of frames that were sent, and expects each within maxError of its capture time.
func (f *fixture) checkTimes(track *Track, maxError time.Duration) (frameCount int) {
	f.t.Helper()
	_, frames := webmtest.ReadFile(f.t, filepath.Join(f.directory.path, track.File))
	var sampleTime time.Duration
	for _, frame := range frames {
		if !track.Source.IsVideo() && frame.Time != sampleTime {
			f.t.Fatalf("%s has a packet at %s, after samples for %s", track.File, frame.Time, sampleTime)
		}
		if sampleTime += opus.GetDuration(frame.Data); len(frame.Data) == len(longSilence) {
			continue
		}
		frameCount++
		expected := time.Duration(binary.BigEndian.Uint64(frame.Data[len(frame.Data)-8:]))
		if actual := time.Duration(track.StartMillis)*time.Millisecond + frame.Time; (actual - expected).Abs() > maxError {
			f.t.Fatalf("%s has the frame of %s at %s", track.File, expected, actual)
		}
	}
	return frameCount
}

func checkGaps(t *testing.T, actual []Gap, expected ...Gap) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("the gaps are %v, expected %v", actual, expected)
	}
}

func TestFilesStayAlignedThroughAnOutageAMuteAndALeave(t *testing.T) {
	ada := protocol.Member{ID: 1, Identity: hostileName, Name: hostileName, Publishing: microphoneAndCamera}
	f := startFixture(t, ada)
	f.runFor(time.Second, nil)
	f.addReports(newReport(activity.Microphone, newPeriod(time.Second, f.now)))
	f.runFor(3*time.Second, f.sendMedia)
	f.isCutOff = true
	f.runFor(time.Second, nil)
	f.sequence, f.isCutOff = f.sequence+50, false
	f.runFor(2*time.Second, f.sendMedia)
	f.changeMember(protocol.ChangeUpdate, protocol.Member{ID: 1, Identity: hostileName, Name: hostileName})
	f.runFor(time.Minute, nil)
	f.changeMember(protocol.ChangeUpdate, ada)
	f.runFor(2*time.Second, f.sendMedia)
	f.changeMember(protocol.ChangeLeave, ada)
	f.runFor(3*time.Second, nil)

	manifest := f.finishRecording()
	microphone, camera := manifest.Tracks[0], manifest.Tracks[1]
	checkGaps(t, manifest.Gaps, Gap{4900, 6000, GapInterruption})
	checkGaps(t, microphone.Gaps, Gap{5000, 6000, GapLost}, Gap{8000, 68_000, GapOff}, Gap{70_000, 73_000, GapLeft})
	checkGaps(t, camera.Gaps, Gap{1000, 2000, GapNoMedia}, Gap{4981, 6000, GapNoMedia}, Gap{7981, 68_000, GapOff}, Gap{69_981, 73_000, GapLeft})
	for index, track := range manifest.Tracks {
		expectedFile := []string{"001-microphone.webm", "002-camera.webm"}[index]
		if count := f.checkTimes(track, 0); count != 350 || track.File != expectedFile || track.Identity != hostileName {
			t.Errorf("track %+v has %d frames, expected 350 in %s", track, count, expectedFile)
		}
	}
	if entries, _ := os.ReadDir(f.directory.path); len(entries) != 3 || manifest.Status != StatusComplete || !f.isRoomEmpty() {
		t.Errorf("the status is %q and the directory has %v, expected a complete recording in 3 files", manifest.Status, entries)
	}

	path := filepath.Join(f.directory.path, camera.File)
	segment, _ := webmtest.ReadFile(t, path)
	data, _ := os.ReadFile(path)
	body := data[max(bytes.Index(data, ebml.ElementSeekHead.Bytes()), 0):]
	if !bytes.HasPrefix(body[segment.SeekHead.Seek[0].SeekPosition:], ebml.ElementCues.Bytes()) || len(segment.Cues.CuePoint) != 7 {
		t.Errorf("the seek head %+v does not lead to 7 cues: %+v", segment.SeekHead, segment.Cues)
	}
	for _, point := range segment.Cues.CuePoint {
		if !bytes.HasPrefix(body[point.CueTrackPositions[0].CueClusterPosition:], ebml.ElementCluster.Bytes()) {
			t.Errorf("cue %+v does not lead to a cluster", point)
		}
	}
	if height := segment.Tracks.TrackEntry[0].Video.PixelHeight; height != 720 || segment.Info.Duration != 67_981 {
		t.Errorf("the height is %d and the duration %v, expected 720 and 67981", height, segment.Info.Duration)
	}
}

func TestAudioIsReorderedAndFollowsADriftingClock(t *testing.T) {
	for _, drift := range []time.Duration{-20 * time.Microsecond, 0, 20 * time.Microsecond} {
		f := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: protocol.Publishing{Microphone: true}})
		f.runFor(100*time.Second, func() {
			// The packets of each 200 ms arrive in reverse order.
			count := int(f.now / frameInterval)
			index := count/10*20 + 9 - count
			packet := newAudio(1, time.Duration(index)*(frameInterval+drift))
			packet.Sequence, packet.Timestamp = uint16(index), uint32(index*960)
			f.addInput(packet)
		})
		track := f.finishRecording().Tracks[0]
		checkGaps(t, track.Gaps)
		if count, expected := f.checkTimes(track, maxAudioError), 5000+5*min(int(drift/(20*time.Microsecond)), 0); count != expected {
			t.Errorf("with a drift of %s the file has %d packets, expected %d", drift, count, expected)
		}
	}
}

func TestVideoStartsAndChangesItsSlotOnlyAtAKeyframe(t *testing.T) {
	f := startFixture(t)
	for index, frame := range []struct{ slot, height int }{{0, 0}, {0, 180}, {1, 0}, {0, 0}, {1, 360}, {0, 0}, {1, 0}} {
		// Frames from a node's cache have one capture time, and may precede the roster.
		video := newVideo(f.now, uint32(frame.height))
		video.Slot, video.Data = frame.slot, append(video.Data, byte(index))
		f.addInput(video)
	}
	f.changeMember(protocol.ChangeJoin, protocol.Member{ID: 1, Identity: "ada", Publishing: protocol.Publishing{Camera: true}})
	track := f.finishRecording().Tracks[0]
	_, frames := webmtest.ReadFile(t, filepath.Join(f.directory.path, track.File))
	var indexes []byte
	for _, frame := range frames {
		indexes = append(indexes, frame.Data[len(frame.Data)-1])
	}
	if !bytes.Equal(indexes, []byte{1, 3, 4, 6}) || track.Identity != "ada" {
		t.Errorf("the file of %q has frames %v, expected 1, 3, 4 and 6 of ada", track.Identity, indexes)
	}
}

func TestManifestListsWhatExceedsTheLimits(t *testing.T) {
	var members []protocol.Member
	for id := range protocol.MemberID(protocol.MaxVideoSlots) {
		members = append(members, protocol.Member{ID: id + 1, Identity: fmt.Sprint(id), Publishing: microphoneAndCamera})
	}
	members[0].Publishing.Screen, members[1].Publishing.Screen = true, true
	f := startFixture(t, members...)
	sendSpeech := func(speakerCount protocol.MemberID) func() {
		return func() {
			for id := range speakerCount {
				f.addInput(newAudio(id+1, f.now))
			}
			if f.now%(400*time.Millisecond) == 0 {
				f.addInput(newAudio(20, f.now))
			}
		}
	}
	f.runFor(time.Second, sendSpeech(7))
	f.runFor(time.Second, sendSpeech(8))
	f.addInput(client.SpeakersChanged{Speakers: protocol.Speakers{Active: []protocol.MemberID{32}}})
	sound := newAudio(1, f.now)
	sound.IsScreen = true
	f.addInput(sound)
	f.runFor(time.Second, nil)

	manifest := f.finishRecording()
	checkGaps(t, manifest.Gaps, Gap{2000, 3400, GapSpeakerLimit}, Gap{2900, 3500, GapScreenAudioLimit})
	excluded := map[protocol.MemberID]Gap{}
	for _, track := range manifest.Tracks {
		if index := slices.IndexFunc(track.Gaps, func(gap Gap) bool { return gap.Reason == GapNoSlot }); index >= 0 {
			excluded[track.MemberID] = track.Gaps[index]
		}
	}
	if actual := fmt.Sprint(excluded); actual != "map[30:{3000 4000 no-slot} 31:{1000 4000 no-slot} 32:{1000 3000 no-slot}]" {
		t.Errorf("the videos without a slot are %s, expected that speaker 32 replaces member 30", actual)
	}
}

func TestReusedMemberIDGetsItsOwnFile(t *testing.T) {
	f := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: microphoneAndCamera})
	f.runFor(time.Second, f.sendMedia)
	f.addInput(client.RosterReplaced{Members: []protocol.Member{{ID: 1, Identity: "bob", Publishing: microphoneAndCamera}}})
	f.runFor(time.Second, f.sendMedia)
	tracks := f.finishRecording().Tracks
	for index, identity := range []string{"ada", "ada", "bob", "bob"} {
		if count := f.checkTimes(tracks[index], 0); count != 50 || tracks[index].Identity != identity {
			t.Errorf("track %+v has %d frames, expected 50 of %s", tracks[index], count, identity)
		}
	}
}

func TestCrashLosesAtMostTheBufferedMedia(t *testing.T) {
	f := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: microphoneAndCamera})
	f.runFor(5*time.Second, f.sendMedia)
	manifest := f.readManifest()
	for _, track := range manifest.Tracks {
		if count := f.checkTimes(track, 0); count < int((5*time.Second-flushInterval-reorderDelay)/frameInterval) || manifest.Status != StatusRecording {
			t.Errorf("%s has %d of 250 frames, and the status is %q", track.File, count, manifest.Status)
		}
	}
}

// limitedFile is on a disk with freeSize bytes.
type limitedFile struct {
	*os.File
	freeSize *int64
	// mutex guards freeSize, since the files are flushed concurrently.
	mutex *sync.Mutex
}

func (f limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	info, _ := f.Stat()
	// The last manifest has the reserve.
	if _, err := os.Stat(filepath.Join(filepath.Dir(f.Name()), reserveName)); err != nil {
		return f.File.WriteAt(data, offset)
	}
	growth := max(offset+int64(len(data))-info.Size(), 0)
	if excess := growth - *f.freeSize; excess > 0 {
		*f.freeSize = 0
		count, _ := f.File.WriteAt(data[:max(int64(len(data))-excess, 0)], offset)
		return count, syscall.ENOSPC
	}
	if !strings.HasSuffix(f.Name(), manifestName) {
		*f.freeSize -= growth
	}
	return f.File.WriteAt(data, offset)
}

func TestFullDiskLeavesValidFilesAndTheError(t *testing.T) {
	for diskSize := int64(0); diskSize < 8000; diskSize += 797 {
		f, freeSize := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: microphoneAndCamera}), diskSize
		var mutex sync.Mutex
		createFile := f.directory.createFile
		f.directory.createFile = func(name string) (webm.File, error) {
			file, err := createFile(name)
			return limitedFile{file.(*os.File), &freeSize, &mutex}, err
		}
		f.runFor(time.Minute, f.sendMedia)
		err, manifest := f.finish(f.now, "", f.err), f.readManifest()
		if !errors.Is(err, syscall.ENOSPC) || manifest.Status != StatusFailed || !strings.Contains(manifest.EndReason, "no space left") {
			t.Fatalf("with %d bytes the error is %v and the manifest %+v, expected a full disk", diskSize, err, manifest)
		}
		fileCount := 1
		for _, track := range manifest.Tracks {
			// Every 20 ms have a frame, or are in the one gap that follows the file.
			storedMillis, endMillis := int64(1000), manifest.DurationMillis
			if track.File != "" {
				storedMillis += int64(f.checkTimes(track, 0)) * frameInterval.Milliseconds()
			}
			if gaps := track.Gaps; storedMillis < endMillis && (len(gaps) == 0 || gaps[0].StartMillis > storedMillis || gaps[len(gaps)-1].EndMillis != endMillis) {
				t.Errorf("with %d bytes the %s has media until %d ms and the gaps %v, expected one until %d ms", diskSize, track.Source, storedMillis, gaps, endMillis)
			}
			if track.File == "" {
				continue
			}
			if fileCount++; f.checkTimes(track, 0) == 0 {
				t.Errorf("with %d bytes %s has no frame", diskSize, track.File)
			}
		}
		if entries, _ := os.ReadDir(f.directory.path); len(entries) != fileCount || diskSize > 4000 && fileCount != 3 {
			t.Errorf("with %d bytes the directory has %v, and the manifest %d files", diskSize, entries, fileCount-1)
		}
	}
}

func TestExistingFileIsNotOverwritten(t *testing.T) {
	f := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: microphoneAndCamera})
	path := filepath.Join(f.directory.path, "002-camera.webm")
	if err := os.WriteFile(path, []byte("earlier"), 0o600); err != nil {
		t.Fatal(err)
	}
	f.runFor(time.Second, f.sendMedia)
	err := f.finish(f.now, "", f.err)
	if data, _ := os.ReadFile(path); !errors.Is(err, os.ErrExist) || string(data) != "earlier" {
		t.Errorf("the error is %v and the file has %q, expected a refusal", err, data)
	}
}
