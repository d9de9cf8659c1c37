package control_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestReplacingJoinThatIsBeingWrittenAtALossOfTheStoreIsNotRefused(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	replaced := c.StartRoom(room, 2)[0]
	isReplacement := func(operation store.Operation) bool {
		return operation.Kind == store.Put && bytes.Contains(operation.Value, []byte(protocol.LeaveReplaced))
	}
	c.GetStoreDelay = func(_ *process, transaction store.Transaction) time.Duration {
		if slices.ContainsFunc(transaction.Then, isReplacement) {
			c.IsStoreDown, c.GetStoreDelay = true, nil
		}
		return 0
	}
	successor := c.NewClient(room)
	successor.Claims.Identity = replaced.Claims.Identity
	successor.Start()
	c.WaitUntil(time.Second, "the owner writes the replacement", func() bool { return c.IsStoreDown })
	loseStore(c, memstore.New())
	c.WaitUntil(5*time.Second, "the member is replaced", func() bool { return replaced.HasLeft })
	c.Loop.RunFor(time.Second)
	isTokenExpired := func(err protocol.Error) bool { return err.Code == protocol.ErrorTokenExpired }
	if !successor.IsConfirmed() || slices.ContainsFunc(successor.Errors, isTokenExpired) {
		t.Fatalf("the join that has replaced a member has the errors %v, expected its confirmation", successor.Errors)
	}
}

// Two nodes claim a new room. The claim that has lost is delayed, and commits on the disks from before the room.
func TestDelayedClaimOnARolledBackStoreDoesNotSupersedeARoom(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.Loop.RunFor(time.Second)
	image, other := c.Database.Clone(), controltest.New(t, controltest.Options{})
	members := c.StartRoom(room, 3)
	checkOperationCode(t, c, "remove", members[2], "")
	// The other cluster's first write of the room is a claim with a later CreationTime.
	other.Loop.RunFor(time.Minute)
	other.ObserveTransaction = func(_ *process, transaction store.Transaction) {
		if len(transaction.Then) > 0 && transaction.Then[0].Kind == store.Put && strings.HasSuffix(transaction.Then[0].Key, room) {
			image.Apply(store.Transaction{Then: transaction.Then})
			other.ObserveTransaction = nil
		}
	}
	other.StartRoom(room, 1)
	if claimed, err := roster.ParseCommitted(image.Apply(roster.NewReadTransaction(room))); other.ObserveTransaction != nil || err != nil || claimed.Version != 0 {
		t.Fatalf("the image has the room %+v and the error %v, expected only a claim", claimed, err)
	}
	loseStore(c, image)
	c.Loop.RunFor(10 * time.Second)
	if stored := c.ReadRoster(room); len(stored.Members) != 2 || members[0].HasLeft || members[1].HasLeft {
		t.Fatalf("the roster is %+v, expected the 2 members from before the rollback", stored)
	}
	checkSessionCount(t, members[:2], 1)
}
