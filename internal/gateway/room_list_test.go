package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// startDistantStore stores occupiedCount rooms with a member and endedCount without one. Only the gateways reach the store.
func startDistantStore(t *testing.T, occupiedCount, endedCount int, getDelay func() time.Duration) (c *controltest.Cluster, pageCount *int) {
	c, pageCount = controltest.New(t, controltest.Options{}), new(0)
	c.Loop.RunFor(time.Second)
	for _, node := range c.Nodes {
		node.IsStoreBlocked = true
	}
	for index := range occupiedCount + endedCount {
		putHeader(c, fmt.Sprint("room-", index), min(1, max(0, occupiedCount-index)))
	}
	c.GetStoreDelay = func(source *controltest.Process, transaction store.Transaction) time.Duration {
		if source.Gateway == nil || len(transaction.Then) == 0 || !strings.HasPrefix(transaction.Then[0].Key, schema.HeaderPrefix) {
			return 0
		}
		*pageCount++
		return getDelay()
	}
	return c, pageCount
}

func putHeader(c *controltest.Cluster, name string, memberCount int) {
	c.Database.Apply(store.Transaction{Then: []store.Operation{schema.NewPut(schema.GetHeaderKey(name), roster.Header{Room: name, MemberCount: memberCount})}})
}

type roomList struct {
	rooms   []gateway.RoomSummary
	err     *protocol.Error
	elapsed time.Duration
}

func startRoomList(c *controltest.Cluster) *roomList {
	list, startTime := &roomList{}, c.Loop.Now()
	c.Gateways[0].Run(func() {
		c.Gateways[0].Gateway.ListRooms(func(rooms []gateway.RoomSummary, err *protocol.Error) {
			*list = roomList{rooms, err, c.Loop.Now().Sub(startTime)}
		})
	})
	return list
}

func TestRoomListAcrossRegionsAnswersInTimeAtTenTimesThePeak(t *testing.T) {
	t.Parallel()
	const occupiedCount = 12_000
	// Most reads wait for the previous one's round to the quorum.
	readCount := 0
	c, _ := startDistantStore(t, occupiedCount, 9*occupiedCount, func() time.Duration {
		if readCount++; readCount%4 == 1 {
			return 200 * time.Millisecond
		}
		return 400 * time.Millisecond
	})
	list := startRoomList(c)
	c.Loop.RunFor(wire.AdminTimeout)
	t.Logf("the list took %s", list.elapsed)
	if list.err != nil || len(list.rooms) != occupiedCount {
		t.Fatalf("%d rooms with error %v, expected %d", len(list.rooms), list.err, occupiedCount)
	}
}

// The store's path carries a page in 220 ms, so a third one in flight would time out.
func TestRoomListOnASlowPathQueuesNoPageAndEndsAtItsDeadline(t *testing.T) {
	t.Parallel()
	for roomCount, expectedCode := range map[int]protocol.ErrorCode{5000: "", 20_000: protocol.ErrorUnavailable} {
		var c *controltest.Cluster
		var idleTime time.Time
		c, _ = startDistantStore(t, roomCount, 0, func() time.Duration {
			now, transferTime := c.GetWallTime(), 220*time.Millisecond
			if idleTime.IsZero() {
				transferTime = 20 * time.Millisecond
			}
			idleTime = now.Add(max(0, idleTime.Sub(now)) + transferTime)
			return idleTime.Sub(now)
		})
		list := startRoomList(c)
		c.Loop.RunFor(wire.AdminTimeout + 10*time.Millisecond)
		if expectedCode == "" && len(list.rooms) != roomCount ||
			expectedCode != "" && (list.err == nil || list.err.Code != expectedCode || list.elapsed < wire.AdminTimeout) {
			t.Errorf("%d rooms: got %d with error %v after %s, expected error code %q", roomCount, len(list.rooms), list.err, list.elapsed, expectedCode)
		}
	}
}

func TestConcurrentRoomListsShareReadsAndMissNoEarlierWrite(t *testing.T) {
	t.Parallel()
	const roomCount, listCount = 5000, 20
	c, pageCount := startDistantStore(t, roomCount, 0, func() time.Duration { return 100 * time.Millisecond })
	var lists []*roomList
	for index := range listCount {
		putHeader(c, fmt.Sprint("added-", index), 1)
		lists = append(lists, startRoomList(c))
		c.Loop.RunFor(20 * time.Millisecond)
	}
	c.Loop.RunFor(2 * time.Second)
	for index, list := range lists {
		names := map[string]bool{}
		for _, summary := range list.rooms {
			names[summary.Name] = true
		}
		oldCount := len(slices.DeleteFunc(slices.Clone(list.rooms), func(s gateway.RoomSummary) bool { return strings.HasPrefix(s.Name, "added-") }))
		if len(names) != len(list.rooms) || oldCount != roomCount || !names[fmt.Sprint("added-", index)] {
			t.Errorf("list %d has %d rooms with %d names and error %v, expected each earlier room once", index, len(list.rooms), len(names), list.err)
		}
	}
	if *pageCount > 60 {
		t.Errorf("%d pages were read, expected at most 60; one list takes 12", *pageCount)
	}
}
