package gateway_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/backup"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

// The member of these tests behaves as an SDK of commit 7f5a4ee: it sends no request versions, and no update after a reset.

func TestMuteHoldsAgainstACrossingUpdateThatChangesNothing(t *testing.T) {
	expectedfailure.Mark(t, "without request versions, this update equals an unmute")
	m := startMuteTest(t)
	m.member.IsOffline = true
	m.member.Publish(microphoneAndCamera)
	m.muteSources(microphoneOnly)
	m.member.IsOffline = false
	m.Loop.RunFor(time.Second)
	m.checkSources(cameraOnly, cameraOnly)
}

// restoreAfterChange takes a backup, calls change, and restores that backup.
func (m *muteTest) restoreAfterChange(change func()) {
	executeTransaction := func(transaction store.Transaction) (store.Result, error) { return m.Database.Apply(transaction), nil }
	var file bytes.Buffer
	if _, err := backup.Save(executeTransaction, &file); err != nil {
		m.t.Fatal(err)
	}
	change()
	processes := slices.Concat(m.Nodes, m.Gateways)
	for _, process := range processes {
		process.Kill()
	}
	m.Database.Restore(memstore.New())
	if _, err := backup.RestoreWithClock(executeTransaction, &file, m.GetWallTime); err != nil {
		m.t.Fatal(err)
	}
	for _, process := range processes {
		process.Restart()
	}
	m.AcceptEarlierTokens()
	m.Loop.RunFor(5 * time.Second)
}

func TestMuteAfterABackupSurvivesItsRestoreWithoutAnUpdate(t *testing.T) {
	expectedfailure.Mark(t, "no server has a record of the mute, and the member does not report its sources")
	m := startMuteTest(t)
	m.restoreAfterChange(func() {
		m.muteSources(microphoneOnly)
		m.checkSources(cameraOnly, cameraOnly)
	})
	m.checkSources(cameraOnly, cameraOnly)
}

func TestUnmuteAfterABackupSurvivesItsRestoreWithoutAnUpdate(t *testing.T) {
	expectedfailure.Mark(t, "no server has a record of the unmute, and the member does not report its sources")
	m := startMuteTest(t)
	m.member.Publish(cameraOnly)
	m.checkSources(cameraOnly, cameraOnly)
	m.restoreAfterChange(func() {
		m.member.Publish(microphoneAndCamera)
		m.checkSources(microphoneAndCamera, microphoneAndCamera)
	})
	m.checkSources(microphoneAndCamera, microphoneAndCamera)
}
