package process

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/recording"
	"github.com/curvato/steadycall/internal/recording/webm/webmtest"
	"github.com/curvato/steadycall/protocol"
)

var (
	recordingSeed       = flag.Uint64("recording-seed", 1, "seed of TestRecordingAccountsForEveryFrameUnderRandomFaults; with an odd one the room spans nodes")
	recordingFaultCount = flag.Int("recording-faults", 0, "faults in a long run of that test, which also checks its times and needs idle cores")
)

// faultyLink is one client's path for media.
type faultyLink struct {
	urls   []string
	isDown atomic.Bool
}

func newFaultyLink(t *testing.T, cluster *devcluster.Cluster) *faultyLink {
	link, substitutes := &faultyLink{}, map[netip.AddrPort]netip.AddrPort{}
	for _, node := range cluster.GetProcesses(config.RoleSFU) {
		substitutes[node.MediaAddress] = startDatagramProxy(t, "127.0.0.1", node.MediaAddress, 1500, func(int, bool) bool { return !link.isDown.Load() })
	}
	for _, gatewayURL := range cluster.GatewayURLs {
		router := http.NewServeMux()
		for path, destination := range map[string]string{"/": gatewayURL, "/v1/signal": substituteAddresses(t, gatewayURL, substitutes)} {
			parsed, _ := url.Parse(destination)
			proxy := httputil.NewSingleHostReverseProxy(parsed)
			proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
			router.Handle(path, proxy)
		}
		server := httptest.NewServer(router)
		t.Cleanup(server.Close)
		link.urls = append(link.urls, server.URL)
	}
	return link
}

type taggedSource struct {
	identity string
	source   recording.Source
}

// taggedMeeting has members whose frames end with their capture times.
type taggedMeeting struct {
	t         *testing.T
	cluster   *devcluster.Cluster
	links     []*faultyLink
	recorders []*recorderProcess
	mutex     sync.Mutex
	sentTimes map[taggedSource][]client.Time
}

// sendFrames calls send every interval. It pauses for a third of each 3 s if hasPauses.
func (m *taggedMeeting) sendFrames(key taggedSource, interval time.Duration, hasPauses bool, send func(captureTime client.Time, tag []byte) bool) {
	startTime := client.ReadClock()
	for captureTime := startTime; m.t.Context().Err() == nil; captureTime = captureTime.Add(interval) {
		time.Sleep(captureTime.Sub(client.ReadClock()))
		if hasPauses && captureTime.Sub(startTime)%(3*time.Second) >= 2*time.Second {
			continue
		}
		if send(captureTime, binary.BigEndian.AppendUint64(nil, uint64(captureTime))) {
			m.mutex.Lock()
			m.sentTimes[key] = append(m.sentTimes[key], captureTime)
			m.mutex.Unlock()
		}
	}
}

func (m *taggedMeeting) addMember(publishing protocol.Publishing, hasPauses bool) {
	identity, link := fmt.Sprint("member-", len(m.links)), newFaultyLink(m.t, m.cluster)
	m.links = append(m.links, link)
	token, err := m.cluster.Keyring.SignAccessToken(protocol.AccessClaims{Room: "standup", Identity: identity, Rights: protocol.GetDefaultRights()}, time.Now().Add(24*time.Hour))
	requireNoError(m.t, err)
	video := client.VideoConfig{Layers: []client.Layer{{Width: 320, Height: 180, MaxBitrate: 100_000}}}
	room, err := client.Connect(m.t.Context(), client.Options{URLs: link.urls, Token: token, Publishing: publishing, Camera: video, Screen: video})
	requireNoError(m.t, err)
	m.t.Cleanup(room.Close)
	go m.sendFrames(taggedSource{identity, recording.SourceMicrophone}, 20*time.Millisecond, hasPauses, func(captureTime client.Time, tag []byte) bool {
		return room.SendAudio(client.AudioFrame{Data: slices.Concat([]byte{0x78}, make([]byte, 40), tag), Level: 20, IsVoice: true, CaptureTime: captureTime}) == nil
	})
	for source, isOn := range map[protocol.Source]bool{protocol.SourceCamera: publishing.Camera, protocol.SourceScreen: publishing.Screen} {
		if !isOn {
			continue
		}
		go m.sendFrames(taggedSource{identity, recording.Source(source)}, time.Second/15, hasPauses, func(captureTime client.Time, tag []byte) bool {
			target, err := room.PollEncoderTarget(source)
			data := append(bytes.Repeat([]byte{0x11}, 300), tag...)
			if target.IsKeyframe {
				copy(data, keyframeHeader)
			}
			return err == nil && !target.IsDropped && target.Bitrates[0] != 0 &&
				room.SendVideo(client.VideoFrame{Source: source, IsKeyframe: target.IsKeyframe, CaptureTime: captureTime, Data: data}) == nil
		})
	}
}

// listManifests returns those of all recorders, by their directories.
func (m *taggedMeeting) listManifests() map[string]*recording.Manifest {
	manifests := map[string]*recording.Manifest{}
	for _, recorder := range m.recorders {
		paths, _ := filepath.Glob(filepath.Join(recorder.outputDirectory, "*", "manifest.json"))
		for _, path := range paths {
			manifest, err := recording.ReadManifest(filepath.Dir(path))
			requireNoError(m.t, err)
			manifests[filepath.Dir(path)] = manifest
		}
	}
	return manifests
}

func getClockTime(manifest *recording.Manifest, millis int64) client.Time {
	return client.Time(manifest.StartTime.Add(time.Duration(millis) * time.Millisecond).UnixNano())
}

// waitForFreshMedia returns the directory that has each source from after the call.
func (m *taggedMeeting) waitForFreshMedia() (freshDirectory string) {
	const sourceCount = 6
	minTime := client.ReadClock().Add(200 * time.Millisecond)
	waitUntil(m.t, "fresh media of every source", func() bool {
		for directory, manifest := range m.listManifests() {
			isStale := func(track *recording.Track) bool {
				return track.File == "" || getClockTime(manifest, track.StartMillis+track.DurationMillis) < minTime
			}
			if len(slices.DeleteFunc(manifest.Tracks, isStale)) == sourceCount {
				freshDirectory = directory
			}
		}
		return freshDirectory != ""
	})
	return freshDirectory
}

// recordingFault lasts for duration. Its gaps may end maxRecovery later.
type recordingFault struct {
	name        string
	maxRecovery time.Duration
	inject      func(duration time.Duration)
}

func (m *taggedMeeting) listFaults(random *rand.Rand, recorderLink *faultyLink, getActiveIndex func() int) []recordingFault {
	nodes, gateways := m.cluster.GetProcesses(config.RoleSFU), m.cluster.GetProcesses(config.RoleGateway)
	cutLink := func(link *faultyLink, duration time.Duration) {
		link.isDown.Store(true)
		time.Sleep(duration)
		link.isDown.Store(false)
	}
	crashProcess := func(process *devcluster.Process, duration time.Duration) {
		process.Kill()
		time.Sleep(duration)
		restartProcesses(m.t, process)
	}
	const mediaRecovery, recorderRecovery = 3 * time.Second, 5*time.Second + 3*time.Second
	return []recordingFault{
		{"a member's link", mediaRecovery, func(duration time.Duration) { cutLink(m.links[random.IntN(len(m.links))], duration) }},
		{"a node's crash", mediaRecovery, func(duration time.Duration) { crashProcess(nodes[random.IntN(len(nodes))], duration) }},
		{"the crash of the recorder and a gateway", recorderRecovery, func(duration time.Duration) {
			index := getActiveIndex()
			requireNoError(m.t, m.recorders[index].Process.Kill())
			crashProcess(gateways[random.IntN(len(gateways))], duration)
			m.recorders = append(m.recorders, startRecorderAt(m.t, m.cluster, recorderLink.urls))
		}},
		{"the recorder's link", mediaRecovery, func(duration time.Duration) { cutLink(recorderLink, duration) }},
		{"a gateway's crash", mediaRecovery, func(duration time.Duration) { crashProcess(gateways[random.IntN(len(gateways))], duration) }},
		{"a node's pause", mediaRecovery, func(duration time.Duration) {
			node := nodes[random.IntN(len(nodes))]
			node.Pause()
			time.Sleep(duration)
			node.Resume()
		}},
		{"the recorder's pause", recorderRecovery, func(duration time.Duration) {
			process := m.recorders[getActiveIndex()].Process
			requireNoError(m.t, process.Signal(syscall.SIGSTOP))
			time.Sleep(duration)
			requireNoError(m.t, process.Signal(syscall.SIGCONT))
		}},
	}
}

// timeSpan is a gap, or the time in which a fault may cause one.
type timeSpan struct {
	start, end client.Time
	name       string
}

// checkFrames expects each frame from startTime to endTime in a file, within maxError of its time, or in a gap. It returns the gaps.
func (m *taggedMeeting) checkFrames(startTime, endTime client.Time, maxError time.Duration) (allGaps []timeSpan) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	gaps, timeErrors := map[taggedSource][]timeSpan{}, map[taggedSource]map[client.Time]time.Duration{}
	for key := range m.sentTimes {
		timeErrors[key] = map[client.Time]time.Duration{}
	}
	for directory, manifest := range m.listManifests() {
		for _, track := range manifest.Tracks {
			key := taggedSource{track.Identity, track.Source}
			if timeErrors[key] == nil {
				m.t.Fatalf("%s has the track %+v, which nobody has sent", directory, track)
			}
			for _, gap := range slices.Concat(track.Gaps, manifest.Gaps) {
				gaps[key] = append(gaps[key], timeSpan{getClockTime(manifest, gap.StartMillis), getClockTime(manifest, gap.EndMillis), fmt.Sprint(key, " ", gap.Reason)})
			}
			if track.File == "" {
				continue
			}
			_, frames := webmtest.ReadFile(m.t, filepath.Join(directory, track.File))
			for _, frame := range frames {
				// A shorter frame is a silence.
				if len(frame.Data) >= 8 {
					captureTime := client.Time(binary.BigEndian.Uint64(frame.Data[len(frame.Data)-8:]))
					timeError := getClockTime(manifest, track.StartMillis).Add(frame.Time).Sub(captureTime).Abs()
					if earlier, isRepeated := timeErrors[key][captureTime]; !isRepeated || timeError < earlier {
						timeErrors[key][captureTime] = timeError
					}
				}
			}
		}
	}
	for key, times := range m.sentTimes {
		var failures []string
		recordedCount, highestError := 0, time.Duration(0)
		for _, captureTime := range times {
			timeError, isRecorded := timeErrors[key][captureTime]
			isInGap := slices.ContainsFunc(gaps[key], func(gap timeSpan) bool {
				return gap.start.Add(-maxError) <= captureTime && captureTime <= gap.end.Add(maxError)
			})
			switch {
			case captureTime < startTime || captureTime > endTime || isInGap:
			case isRecorded && timeError <= maxError:
				recordedCount, highestError = recordedCount+1, max(highestError, timeError)
			default:
				failures = append(failures, fmt.Sprintf("%v (in a file: %t, %v off)", captureTime.Sub(startTime).Round(time.Millisecond), isRecorded, timeError))
			}
		}
		m.t.Logf("%v: %d of %d frames are in a file and outside the gaps, at most %v off", key, recordedCount, len(times), highestError)
		if len(failures) > 0 {
			m.t.Errorf("%v: %d frames are neither in a file at their time nor in a gap: %v", key, len(failures), failures[:min(len(failures), 20)])
		}
		allGaps = append(allGaps, gaps[key]...)
	}
	return allGaps
}

func TestRecordingAccountsForEveryFrameUnderRandomFaults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 2, SFUCount: 4, SectionSize: 2 * int(*recordingSeed%2)})
	m := &taggedMeeting{t: t, cluster: cluster, sentTimes: map[taggedSource][]client.Time{}}
	m.addMember(protocol.Publishing{Microphone: true, Camera: true}, false)
	m.addMember(protocol.Publishing{Microphone: true, Screen: true}, true)
	m.addMember(protocol.Publishing{Microphone: true}, true)
	m.addMember(protocol.Publishing{Microphone: true}, false)
	recorderLink := newFaultyLink(t, cluster)
	for range 2 {
		m.recorders = append(m.recorders, startRecorderAt(t, cluster, recorderLink.urls))
	}
	callAPI := func(action string) {
		waitUntil(t, action, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			return admin.Client{URL: cluster.GatewayURLs[0], Token: cluster.AdminToken}.Call(ctx, &struct{}{}, action, "standup") == nil
		})
	}
	callAPI("start-recording")
	directory := m.waitForFreshMedia()
	startTime, random := client.ReadClock(), rand.New(rand.NewPCG(*recordingSeed, 0))
	faults := m.listFaults(random, recorderLink, func() int {
		return slices.IndexFunc(m.recorders, func(p *recorderProcess) bool { return p.outputDirectory == filepath.Dir(directory) })
	})
	// The short run has the first four kinds once, and only the checks that no delay of a process can fail.
	isLong, faultCount, maxDuration, maxError := *recordingFaultCount > 0, 4, 1500*time.Millisecond, time.Second/2
	if isLong {
		faultCount, maxDuration, maxError = *recordingFaultCount, 7*time.Second, 50*time.Millisecond
	}
	var faultSpans []timeSpan
	for index := range faultCount {
		fault, faultTime := faults[index%len(faults)], client.ReadClock()
		if isLong {
			fault = faults[random.IntN(len(faults))]
		}
		duration := maxDuration/3 + time.Duration(random.Int64N(int64(maxDuration*2/3)))
		if isLong {
			duration = time.Duration(float64(maxDuration) * random.Float64() * random.Float64())
		}
		t.Logf("at %v: %s, for %v", faultTime.Sub(startTime), fault.name, duration)
		fault.inject(duration)
		// A successor does not know how much of its predecessor's last media was stored.
		faultSpans = append(faultSpans, timeSpan{faultTime.Add(-3 * time.Second), faultTime.Add(duration + time.Second + fault.maxRecovery), fault.name})
		directory = m.waitForFreshMedia()
		if isLong {
			time.Sleep(time.Duration(random.Int64N(int64(6 * time.Second))))
		}
	}
	endTime := client.ReadClock()
	m.waitForFreshMedia()
	directory = m.waitForFreshMedia()
	callAPI("stop-recording")
	waitUntil(t, "the end of the recording", func() bool { return m.listManifests()[directory].Status != recording.StatusRecording })

	for _, gap := range m.checkFrames(startTime, endTime, maxError) {
		description := fmt.Sprintf("the gap of %s from %v to %v", gap.name, gap.start.Sub(startTime), gap.end.Sub(startTime))
		t.Log(description)
		// The spans of consecutive faults can overlap.
		for _, fault := range faultSpans {
			if fault.start <= gap.start {
				gap.start = max(gap.start, fault.end)
			}
		}
		if isLong && max(gap.start, startTime) < min(gap.end, endTime) {
			t.Errorf("%s exceeds the faults from %v on", description, gap.start.Sub(startTime))
		}
	}
}
