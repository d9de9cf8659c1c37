package process

import (
	"fmt"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/protocol"
)

// BenchmarkRecording times a start and a stop, in a room of 6 and in one of 1,000 that spans nodes. Up to 40
// members send a camera of 900 kbps, and 8 of them speak. The others have no media. Run it with -benchtime 1x.
func BenchmarkRecording(b *testing.B) {
	for _, memberCount := range []int{6, 1000} {
		b.Run(strconv.Itoa(memberCount), func(b *testing.B) {
			cluster := startCluster(b, devcluster.Options{
				StoreCount: 3, GatewayCount: 2, SFUCount: 4, SectionSize: 250, Settings: map[string]string{"sfu.max_participants": "5000"},
			})
			members, senderCount := &rawMembers{}, min(memberCount-1, 40)
			for index := range senderCount {
				connectSpeaker(b, cluster, index, protocol.Publishing{Microphone: index < 8, Camera: true}, 900_000)
			}
			for index := range memberCount - senderCount {
				// A gateway closes a connection that is silent for 15 s.
				if members.addMember(b, cluster); index%50 == 0 {
					members.sendFromAll(b, protocol.ClientMessage{Ping: &protocol.Ping{}})
				}
			}
			recorder, api := startRecorderProcess(b, cluster), admin.Client{URL: cluster.GatewayURLs[0], Token: cluster.AdminToken}
			callAPI := func(name string) {
				members.measureRequest(b, name, func() { requireNoError(b, api.Call(b.Context(), &struct{}{}, name, "standup")) })
			}
			members.measureRequest(b, "joins", func() {})
			callAPI("start-recording")
			time.Sleep(8 * time.Second)
			callAPI("stop-recording")
			requireNoError(b, recorder.Process.Signal(syscall.SIGINT))
			requireNoError(b, recorder.Wait())

			manifest, directory := recorder.readManifest()
			var fileCount, frameCount int
			var maxError time.Duration
			startMillis := map[bool]int64{}
			for _, track := range manifest.Tracks {
				if track.File != "" {
					timeErrors, isCamera := listTimeErrors(b, manifest, directory, track, time.Time{}), track.Source == "camera"
					fileCount, maxError = fileCount+1, max(maxError, timeErrors[0].Abs(), timeErrors[len(timeErrors)-1].Abs())
					startMillis[isCamera] = max(startMillis[isCamera], track.StartMillis)
					if isCamera {
						frameCount += len(timeErrors)
					}
				}
			}
			cpuTime := recorder.ProcessState.UserTime() + recorder.ProcessState.SystemTime()
			fmt.Printf("%d files, %d video frames a second; the last audio starts after %d ms and the last video after %d ms; largest error of a frame's time %d ms; recorder CPU %d%%; gaps %v\n",
				fileCount, 1000*int64(frameCount)/manifest.DurationMillis, startMillis[false], startMillis[true], maxError.Milliseconds(), 100*cpuTime.Milliseconds()/manifest.DurationMillis, manifest.Gaps)
		})
	}
}
