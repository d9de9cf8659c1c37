package cluster

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// recordedFrameInterval thins out the frames of each file.
const recordedFrameInterval = 100 * time.Millisecond

// manifest follows docs/recording.md.
type manifest struct {
	Room, Status string
	StartTime    time.Time
	DurationMs   int64
	Gaps         []gap
	Tracks       []struct {
		MemberID uint32
		File     string
		Gaps     []gap
	}
}

type gap struct {
	StartMs, EndMs int64
	Reason         string
}

// StartRecorder runs "steadycall record" beside the clients. stop ends it, and adds what it has written to the record.
func (c *Cluster) StartRecorder() (stop func() error, err error) {
	logFile, err := os.Create(c.getPath("recorder.log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(c.options.Executable, "record", "--output="+c.getPath("recordings"), "--max-rooms=1000",
		"--secrets.token-key-files="+c.getPath("secrets/token-1.key"))
	for _, gateway := range c.Gateways {
		command.Args = append(command.Args, "--url=http://"+gateway.GetSignallingAddress())
	}
	command.Stdout, command.Stderr = logFile, logFile
	return func() error {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit.
		if err := command.Wait(); err != nil {
			return fmt.Errorf("the recorder: %w", err)
		}
		directories, _ := filepath.Glob(c.getPath("recordings/*")) // The pattern is valid.
		var events []*record.Event
		for _, directory := range directories {
			added, err := c.readRecording(directory)
			if err != nil {
				return fmt.Errorf("read the recording in %s: %w", directory, err)
			}
			events = append(events, added...)
		}
		c.recorder.InsertEvents(events)
		return nil
	}, command.Start()
}

func (c *Cluster) readRecording(directory string) ([]*record.Event, error) {
	var m manifest
	text, err := os.ReadFile(filepath.Join(directory, "manifest.json"))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return nil, err
	}
	startTime, recording := c.recorder.ConvertTime(m.StartTime), &record.Recording{Status: m.Status}
	recording.EndTime = startTime + time.Duration(m.DurationMs)*time.Millisecond
	events := []*record.Event{{Time: startTime, Room: m.Room, Recording: recording}}
	for _, track := range m.Tracks {
		if m.Gaps = append(m.Gaps, track.Gaps...); track.File == "" {
			continue
		}
		sendTimes, err := readSendTimes(filepath.Join(directory, track.File))
		if err != nil {
			return nil, err
		}
		for _, sendTime := range sendTimes {
			events = append(events, &record.Event{
				Time: sendTime, Room: m.Room, Identity: record.RecorderIdentity,
				Audio: &record.Audio{Speaker: track.MemberID, SendTime: sendTime},
			})
		}
	}
	for _, g := range m.Gaps {
		if g.Reason == "interruption" || g.Reason == "lost" || g.Reason == "no-notice" {
			recording.Gaps = append(recording.Gaps, [2]time.Duration{
				startTime + time.Duration(g.StartMs)*time.Millisecond, startTime + time.Duration(g.EndMs)*time.Millisecond,
			})
		}
	}
	return events, nil
}

// readSendTimes returns those of the workload's frames, which have one byte and then the time. Shorter ones are silence.
func readSendTimes(path string) (sendTimes []time.Duration, err error) {
	var document struct {
		EBML    webm.EBMLHeader
		Segment webm.Segment
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := ebml.Unmarshal(bytes.NewReader(data), &document); err != nil {
		return nil, err
	}
	for _, cluster := range document.Segment.Cluster {
		for _, block := range cluster.SimpleBlock {
			if frame := block.Data[0]; len(frame) == 9 {
				sendTime := time.Duration(binary.BigEndian.Uint64(frame[1:]))
				if count := len(sendTimes); count == 0 || sendTime >= sendTimes[count-1]+recordedFrameInterval {
					sendTimes = append(sendTimes, sendTime)
				}
			}
		}
	}
	return sendTimes, nil
}
