package scheduler_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
	"github.com/curvato/steadycall/protocol"
)

// recordingWorkers lists the types of the second worker's commands.
type recordingWorkers struct {
	fakeWorkers

	commandTypes []string
}

func (w *recordingWorkers) Send(workerIndex int, command mediaplane.Command) {
	if workerIndex == 1 {
		w.commandTypes = append(w.commandTypes, fmt.Sprintf("%T", command))
	}
}

func TestFurtherWorkerLearnsOfTheSectionsAfterItsRole(t *testing.T) {
	workers, key := &recordingWorkers{fakeWorkers: fakeWorkers{make([]int, 2)}}, mediaplane.RoomKey{Name: "room", Epoch: 1}
	pool := scheduler.NewPool(scheduler.Config{Loop: eventloop.New(startTime), Workers: workers})
	pool.SendCommand(mediaplane.OpenRoom{Room: key})
	pool.SendCommand(mediaplane.SetSections{Room: key})
	for index := range mediaplane.PartitionSize + 1 {
		pool.SendCommand(mediaplane.PutSession{Key: mediaplane.SessionKey{Room: key, MemberID: protocol.MemberID(index + 1)}})
	}
	expected := []string{"mediaplane.OpenRoom", "mediaplane.SpreadRoom", "mediaplane.SetSections", "mediaplane.PutSession"}
	if !slices.Equal(workers.commandTypes, expected) {
		t.Errorf("expected %v, actual %v", expected, workers.commandTypes)
	}
}
