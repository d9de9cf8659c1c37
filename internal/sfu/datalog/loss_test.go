package datalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// copyMirror sends the stream of source to target in fragments of maxBytes, each twice, up to endPosition.
func copyMirror(source, target *Mirror, position, endPosition uint64, maxBytes int) {
	for position < endPosition {
		var fragments []wire.MessageFragment
		fragments, position = source.ListFragments(position, min(maxBytes, int(endPosition-position)))
		for _, fragment := range append(fragments, fragments...) {
			target.AddFragment(fragment)
		}
	}
}

func TestReportsRestoreTheUnionOfTheMirrors(t *testing.T) {
	const messageCount = 300
	f := newFixture(t)
	var texts []string
	var middlePosition uint64
	for index := range messageCount {
		texts = append(texts, fmt.Sprint("text", index))
		f.send(1, texts[index])
		if f.flush(); index == messageCount/2 {
			middlePosition = f.mirror.GetEndPosition()
		}
	}
	var early, late Mirror
	copyMirror(f.mirror, &early, 0, middlePosition+5, 37)
	copyMirror(f.mirror, &late, middlePosition-5, f.mirror.GetEndPosition(), 1000)
	f.database.Restore(memstore.New())
	if actual := f.report(&late) + f.report(&early) + f.report(f.mirror); actual != messageCount {
		t.Fatalf("the reports have written %d keys, expected %d", actual, messageCount)
	}
	f.claim(wire.DataStatus{})
	f.checkReceived(2, strings.Join(texts, " "))
}

func TestReportedSummaryKeepsTheSequencesOfExpiredMessages(t *testing.T) {
	f := newFixture(t)
	var outdated, current Mirror
	for _, mirror := range []*Mirror{&outdated, &current} {
		f.send(1, "expired")
		f.flush()
		f.now = f.now.Add(2 * Retention)
		f.log.ExpireByAge(f.now)
		f.now = f.now.Add(maxPruneDelay)
		f.flush()
		copyMirror(f.mirror, mirror, 0, f.mirror.GetEndPosition(), 10)
	}
	f.database.Restore(memstore.New())
	for _, mirror := range []*Mirror{&outdated, &current, &outdated} {
		f.report(mirror)
	}
	f.claim(wire.DataStatus{})
	f.checkReceived(1, "ack2")
}

func TestEpochThatRepeatsInALaterGenerationRepeatsNoIndex(t *testing.T) {
	f := newFixture(t)
	f.send(1, "common")
	f.flush()
	header, image, commonIndex := f.header, memstore.New(), f.log.GetCommittedIndex()
	image.Restore(f.database)
	var indexes []uint64
	for _, generation := range []uint32{300, 100, 200} {
		f.header, f.mirror = header, &Mirror{}
		f.header.SetHistory(header.NewHistory(generation))
		f.database.Restore(image)
		f.claim(wire.DataStatus{})
		f.send(1, "later")
		f.flush()
		for _, lostIndex := range indexes {
			if f.log.IsKnownIndex(lostIndex) || f.header.History.StartIndex != commonIndex {
				t.Fatalf("generation %d knows index %d, or does not continue from %d", generation, lostIndex, commonIndex)
			}
		}
		indexes = append(indexes, f.log.GetCommittedIndex())
	}
}

// These values are as commit 0ebace08 stored them. The text of a reference was only in the memory of its holders.
func TestUnencryptedEntriesOfAnEarlierReleaseOpen(t *testing.T) {
	f := newFixture(t)
	for _, record := range []string{
		`"previous":0,"time":1,"messages":[{"data":{"from":1,"index":11,"sequence":1,"text":"stored"},"lastMember":3}]`,
		`"previous":11,"time":2,"summary":{"last":13,"lastMember":3,"broadcasts":[{},{}],"members":{"1":{"q":3,"s":13},"2":{"r":13}}},` +
			`"reference":{"holders":[{"address":"owner","epoch":1}],"first":12,"bytes":600}`,
	} {
		value := []byte(`{"format":1,"record":{` + record + `}}`)
		f.read(store.Operation{Kind: store.Put, Key: roster.GetMessageEntryKey(room, f.header.Messages.EndOffset), Value: value})
		f.header.Messages.EndOffset += uint64(len(value))
	}
	f.header.Messages.LastIndex = 13
	f.claim(wire.DataStatus{})
	f.send(1, "later")
	f.flush()
	f.claim(wire.DataStatus{})
	f.checkReceived(1, "stored ack3 later")
	f.checkReceived(2, "stored gap later")
	f.checkReceived(3, "stored later")
}
