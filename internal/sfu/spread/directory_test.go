package spread_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestFeedsCarryOnlyTheChangedStates(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{NodeCount: 9})
	stateCounts, directories := map[int]int{}, map[string]*wire.SectionDirectory{}
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) {
		if feed := envelope.SectionFeed; feed != nil {
			for _, state := range feed.Directory.States {
				stateCounts[state.Index]++
			}
		}
		if replication := envelope.Replication; replication != nil && replication.Sections != nil {
			directories[replication.Room] = replication.Sections
		}
	}
	checkDirectories := func(count int) {
		t.Helper()
		for index := range count {
			if actual := directories[getSectionName(index)]; !reflect.DeepEqual(actual, directories[room]) || len(actual.States) != count {
				t.Fatalf("section %d has the directory %+v, expected %+v with %d states", index, actual, directories[room], count)
			}
		}
	}
	clients[2].Publish(protocol.Publishing{Camera: true})
	c.Loop.RunFor(5 * time.Second)
	if stateCounts[1] == 0 || stateCounts[1] > 10 || stateCounts[2] > 0 {
		t.Errorf("states by section: %v, expected 1 to 10 of section 1 and none of section 2", stateCounts)
	}
	checkDirectories(sectionCount)
	for _, index := range []int{1, 0} {
		getOwner(c, index).Kill()
		c.Loop.RunFor(5 * time.Second)
		checkDirectories(sectionCount)
	}
	clients[4].Leave()
	clients[5].Leave()
	c.Loop.RunFor(10 * time.Second)
	checkDirectories(sectionCount - 1)
}
