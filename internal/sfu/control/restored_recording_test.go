package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestRestoreRevivesNoRecording(t *testing.T) {
	t.Parallel()
	checkRestoreRevivesNoRecording(t, func(*memstore.Database) {})
}

func TestRestoreRevivesNoRecordingOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	checkRestoreRevivesNoRecording(t, func(image *memstore.Database) {
		key := schema.GetHeaderKey(room)
		stored := image.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: key}}}).Entries[0][0]
		header, format, err := schema.DecodeWithFormat[roster.Header](stored)
		if err != nil || header.Meeting.RecordingVersion == 0 {
			t.Fatalf("the header is %+v with error %v, expected a recording", header, err)
		}
		header.Meeting.RecordingVersion = 0
		image.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: key, Value: schema.Encode(format, header)}}})
	})
}

func checkRestoreRevivesNoRecording(t *testing.T, changeImage func(*memstore.Database)) {
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	runCommand := func(action protocol.CommandAction) {
		gateway := c.Gateways[0]
		gateway.Run(func() {
			gateway.Gateway.RunCommand(room, protocol.Command{Action: action}, controltest.MapPending(func(*protocol.Error) {}))
		})
		c.Loop.RunFor(time.Second)
	}
	startRecording := func() {
		runCommand(protocol.ActionStartRecording)
		recorder := c.NewClient(room)
		recorder.Claims.Identity, recorder.Claims.IsRecorder, recorder.Claims.Rights = protocol.RecorderIdentity, true, protocol.Rights{CanSubscribe: true}
		c.WaitUntil(time.Second, "the recorder has joined", recorder.Start().IsConfirmed)
	}
	checkRecording := func(isExpected bool) {
		t.Helper()
		c.Loop.RunFor(3 * time.Second)
		stored := c.ReadRoster(room)
		if (stored.RoomState.RecordingVersion != 0) != isExpected || slices.ContainsFunc(stored.Members, protocol.Member.IsRecorder) != isExpected {
			t.Fatalf("the roster is %+v with the state %+v, expected a recording to be %t", stored.Members, stored.RoomState, isExpected)
		}
	}
	startRecording()
	image := saveBackup(t, c)
	changeImage(image)
	runCommand(protocol.ActionStopRecording)
	checkRecording(false)
	restartWithBackup(c, image)
	c.WaitUntil(10*time.Second, "the member has resumed", member.IsConfirmed)
	checkRecording(false)
	startRecording()
	killRoomOwner(c)
	checkRecording(true)
}
