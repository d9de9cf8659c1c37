package wire

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curvato/steadycall/protocol"
)

func newMembers(count int) []protocol.Member {
	members := make([]protocol.Member, count)
	for index := range members {
		members[index] = protocol.Member{ID: protocol.MemberID(2*index + 1), Identity: fmt.Sprint("user-", index), Name: `{"id":7,`}
	}
	return members
}

func TestSnapshotEditsRebuildTheRosterAndGrowOnlyWithTheChanges(t *testing.T) {
	const maxBytesPerChange = 350
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		members, changeCount := newMembers(random.IntN(300)), random.IntN(8)
		base := &Snapshot{ID: 1, Members: protocol.EncodeMembers(members)}
		for range changeCount {
			id := protocol.MemberID(1 + random.IntN(2*len(members)+4))
			index, isFound := slices.BinarySearchFunc(members, id, func(m protocol.Member, id protocol.MemberID) int { return int(m.ID) - int(id) })
			switch {
			case !isFound:
				members = slices.Insert(members, index, protocol.Member{ID: id, Identity: "new"})
			case random.IntN(2) == 0:
				members = slices.Delete(members, index, index+1)
			default:
				members[index].Publishing.Microphone = true
			}
		}
		isOrdered := random.IntN(10) != 0
		if !isOrdered {
			random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		}
		expected := &Snapshot{ID: 2, Members: protocol.EncodeMembers(members)}
		difference := expected.SubtractBase(base)
		if actual := difference.AddBase(base); actual.ID != expected.ID || !bytes.Equal(actual.Members, expected.Members) {
			t.Fatalf("the edits of %s give %s, expected %s", base.Members, actual.Members, expected.Members)
		}
		if difference.AddBase(expected) != nil || difference.AddBase(nil) != nil {
			t.Fatal("the edits apply to a wrong base")
		}
		byteCount := 0
		for _, edit := range difference.Edits {
			byteCount += 8 + len(edit.Text)
		}
		if isOrdered && byteCount > 8+changeCount*maxBytesPerChange {
			t.Fatalf("%d changes take %d bytes, expected at most %d each", changeCount, byteCount, maxBytesPerChange)
		}
	}
}

func BenchmarkSubtractBase(b *testing.B) {
	members := newMembers(10_001)
	base := &Snapshot{ID: 1, Members: protocol.EncodeMembers(members[:10_000])}
	next := &Snapshot{ID: 2, Members: protocol.EncodeMembers(slices.Delete(members, 5000, 5001))}
	for b.Loop() {
		next.SubtractBase(base)
	}
}
