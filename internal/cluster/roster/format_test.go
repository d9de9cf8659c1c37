package roster

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// putFirstFormatRoom stores a room as programs of format 1 did. The join of member 1 has left the log.
func putFirstFormatRoom(s *unreliableStore) {
	const rest = `"requestId":"1","rights":{},"videoSlots":0`
	values := map[string]string{
		schema.GetHeaderKey(room): `{"room":"meeting","owner":{"address":"old","incarnation":1,"epoch":1},"standby":{},"lastEpoch":1,"version":4,"memberCount":2,"writeTime":1}`,
		getMemberKey(room, 1):     `{"id":1,"identity":"a",` + rest + `}`,
		getMemberKey(room, 4):     `{"id":4,"identity":"c",` + rest + `}`,
		getLogKey(room, 3):        `{"version":3,"kind":"leave","reason":"requested","member":{"id":2,"identity":"b",` + rest + `},"time":1}`,
		getLogKey(room, 4):        `{"version":4,"kind":"join","member":{"id":4,"identity":"c",` + rest + `},"time":1}`,
	}
	for key, value := range values {
		s.database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: key, Value: []byte(`{"format":1,"record":` + value + `}`)}}})
	}
}

func TestFirstFormatOpensWhole(t *testing.T) {
	const expectedPrefix = `{"format":4,`
	s := newUnreliableStore(1)
	putFirstFormatRoom(s)
	writer := s.claimRoom(t)
	missing := protocol.GetDefaultRights()
	expected := []protocol.Member{{ID: 1, Identity: "a", MissingRights: missing}, {ID: 4, Identity: "c", MissingRights: missing}}
	if actual := s.readRoster(t); !slices.Equal(actual.Members, expected) || len(actual.Changes) != 2 || writer.Staged.FindRequest("b", "1") != 2 {
		t.Fatalf("roster is %+v, expected members %+v and 2 changes", actual, expected)
	}
	writer.StageLeave(1, protocol.LeaveRequested)
	s.loop.RunFor(time.Second)
	if actual := s.readRoster(t); !slices.Equal(actual.Members, expected[1:]) || !strings.HasPrefix(writer.header.Encoded, expectedPrefix) {
		t.Fatalf("members are %+v under header %s, expected %+v and %s", actual.Members, writer.header.Encoded, expected[1:], expectedPrefix)
	}
}

func TestDeferredMembersOutlastTheLog(t *testing.T) {
	s := newUnreliableStore(1)
	writer := s.claimRoom(t)
	for step := range 300 {
		// Some bursts need several transactions to expire.
		for index := range 1 + s.random.IntN(2)*s.random.IntN(3*maxBatchSize) {
			identity := fmt.Sprint(s.random.IntN(300))
			switch record := writer.Staged.GetMember(writer.Staged.FindIdentity(identity)); {
			case record == nil || index%5 == 4:
				writer.StageJoin(newRecord(identity, fmt.Sprint(step, index)))
			case index%2 == 0:
				writer.StageLeave(record.ID, protocol.LeaveRequested)
			default:
				updated := *record
				updated.Publishing.Camera = !updated.Publishing.Camera
				writer.StageUpdate(updated)
			}
		}
		s.loop.RunFor(time.Second + time.Duration(s.random.IntN(4))*time.Minute)
		if actual, expected := s.readRoster(t).Members, writer.Staged.ListMembers(Viewer{}); !slices.Equal(actual, expected) {
			t.Fatalf("step %d: the store has members %+v, expected %+v", step, actual, expected)
		}
	}
	s.loop.RunFor(2 * Retention)
	for range 100 {
		writer.StageHeader()
		s.loop.RunFor(time.Second)
	}
	if actual, expected := s.database.GetKeyCount(), 1+writer.Committed.GetMemberCount(); actual != expected {
		t.Fatalf("the store has %d keys, expected the header and the members, %d", actual, expected)
	}
}
