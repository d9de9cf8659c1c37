package control_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/backup"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// saveBackup returns a store that was restored from a backup of the present state.
func saveBackup(t *testing.T, c *cluster) *memstore.Database {
	t.Helper()
	file, image := &bytes.Buffer{}, memstore.New()
	if _, err := backup.Save(newExecutor(c.Database), file); err != nil {
		t.Fatal(err)
	}
	if _, err := backup.RestoreWithClock(newExecutor(image), file, c.GetWallTime); err != nil {
		t.Fatal(err)
	}
	return image
}

// sendServerData returns once the server API has confirmed text for receiver.
func sendServerData(t *testing.T, c *cluster, receiver *client, text string) {
	t.Helper()
	gateway, isConfirmed := c.Gateways[0], false
	gateway.Run(func() {
		gateway.Gateway.SendData(room, receiver.Claims.Identity, "", text, func(err *protocol.Error) { isConfirmed = err == nil })
	})
	c.WaitUntil(2*time.Second, "the message is confirmed", func() bool { return isConfirmed })
}

// No member can show that a message of the server API has existed.
func TestLostMessageOfTheServerAPIIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		hasBackup, isOwnerCutOff bool
	}{
		"it follows the backup":     {hasBackup: true},
		"it has reached no standby": {isOwnerCutOff: true},
		"the standbys have it":      {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			receiver := c.StartRoom(room, 2)[1]
			sendServerData(t, c, receiver, "first")
			c.Loop.RunFor(2 * time.Second)
			closeConnection(c, receiver)
			image, expected := saveBackup(t, c), []string{"first"}
			owner, _ := c.GetRoles(room)
			standbys := c.ListStandbys(room)
			if test.isOwnerCutOff {
				for _, standby := range standbys {
					standby.IsStoreBlocked = true
					standby.SetBlockedPeers(append([]*process{owner}, c.Gateways...)...)
				}
			}
			sendServerData(t, c, receiver, "second")
			if test.hasBackup {
				restartWithBackup(c, image)
			} else {
				for _, standby := range standbys {
					owner.ResetConnection(standby)
				}
				owner.Kill()
				loseStore(c, memstore.New())
				healPartition(c)
				owner.Restart()
			}
			receiver.IsOffline = false
			c.Loop.RunFor(40 * time.Second)
			if !test.hasBackup && !test.isOwnerCutOff {
				expected = append(expected, "second")
			}
			checkDataTexts(t, expected, receiver)
			checkDataGapCount(t, 1, receiver)
		})
	}
}

func TestLostMessageOfAGuestWhoseAdmissionARestoreHasUndoneIsReported(t *testing.T) {
	t.Parallel()
	for _, isGuestAbsent := range []bool{false, true} {
		c := controltest.New(t, controltest.Options{})
		receiver := c.StartRoom(room, 1)[0]
		runCommand := func(command protocol.Command) {
			gateway := c.Gateways[0]
			gateway.Run(func() { gateway.Gateway.RunCommand(room, command, controltest.MapPending(func(*protocol.Error) {})) })
			c.Loop.RunFor(time.Second)
		}
		runCommand(protocol.Command{Action: protocol.ActionEnableWaitingRoom})
		guest := c.NewClient(room)
		guest.ExpectsOtherRights = true
		c.WaitUntil(time.Second, "the guest waits", guest.Start().IsConfirmed)
		image := saveBackup(t, c)
		runCommand(protocol.Command{Action: protocol.ActionAdmitAll})
		closeConnection(c, receiver)
		checkDataTexts(t, sendNumberedData(c, guest, "lost ", 1, 50*time.Millisecond), guest)
		restartWithBackup(c, image)
		guest.IsOffline, receiver.IsOffline = isGuestAbsent, false
		c.Loop.RunFor(40 * time.Second)
		checkDataTexts(t, nil, receiver)
		checkDataGapCount(t, 1, receiver)
	}
}
