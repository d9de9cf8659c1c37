package datalog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const room = "room"

// fixture is a room with successive owners, and one standby's mirror that each of them inherits.
type fixture struct {
	t        *testing.T
	now      eventloop.Time
	database *memstore.Database
	header   roster.Header
	log      *Log
	mirror   *Mirror
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: 1, database: memstore.New(), mirror: &Mirror{}}
	f.header = roster.Header{Room: room, Version: 3, Messages: roster.MessagePosition{IsTracked: true}}
	f.claim(wire.DataStatus{})
	return f
}

func (f *fixture) read(operations ...store.Operation) []store.Entry {
	return slices.Concat(f.database.Apply(store.Transaction{Then: operations}).Entries...)
}

func (f *fixture) claim(status wire.DataStatus) {
	f.header.Owner = roster.Grant{Address: "owner", Epoch: f.header.Owner.Epoch + 1}
	f.log = Open(f.header, status, f.mirror, &datakey.Keyring{})
	for page := f.read(store.Operation{Key: roster.GetMessageSummaryKey(room)}); !f.log.IsLoaded(); page = nil {
		f.loadPage(append(page, f.read(f.log.GetNextRead())...))
	}
}

// loadPage checks that each call of HandlePage decodes at most maxLoadStepBytes, or one entry.
func (f *fixture) loadPage(page []store.Entry) {
	for {
		remaining, err := f.log.HandlePage(f.now, page)
		if err != nil {
			f.t.Fatal(err)
		}
		decoded, byteCount := page[:len(page)-len(remaining)], 0
		for _, stored := range decoded {
			byteCount += len(stored.Value)
		}
		if len(decoded) > 1 && byteCount > maxLoadStepBytes {
			f.t.Fatalf("HandlePage decoded %d entries of %d bytes, expected at most %d", len(decoded), byteCount, maxLoadStepBytes)
		}
		if page = remaining; len(page) == 0 {
			return
		}
	}
}

func (f *fixture) send(sender protocol.MemberID, text string, to ...protocol.MemberID) {
	message := protocol.Data{From: sender, Sequence: f.log.GetAcceptedSequence(sender) + 1, Text: text, To: to}
	f.log.Append(message, protocol.MemberID(f.header.Version))
}

// startWrite applies the next write to the store, without telling the log. It reports whether there was one.
func (f *fixture) startWrite() bool {
	built := f.log.BuildWrite(f.now, MaxEntryBytes, func(protocol.MemberID) bool { return true })
	if built != nil {
		if len(built.Operations) > roster.MaxMessageOperations {
			f.t.Fatalf("the write has %d operations, the limit is %d", len(built.Operations), roster.MaxMessageOperations)
		}
		f.database.Apply(store.Transaction{Then: built.Operations})
		f.header.Messages = built.Position
	}
	return built != nil
}

func (f *fixture) flush() {
	for f.startWrite() {
		f.log.HandleCommit(f.now)
	}
}

// report writes the header, and the keys of mirror that the store lacks. It returns their number.
func (f *fixture) report(mirror *Mirror) (putCount int) {
	header := f.header
	header.Encoded = "header"
	f.read(store.Operation{Kind: store.Put, Key: schema.GetHeaderKey(room), Value: []byte(header.Encoded)})
	for report := mirror.NewReport(header); !report.IsComplete(); {
		write := report.TakeWrite(f.database.Apply(report.GetNextRead()))
		if putCount += len(write.Then); len(write.Then) > store.MaxOperations || !f.database.Apply(write).HasSucceeded {
			f.t.Fatalf("a report's write of %d operations has failed", len(write.Then))
		}
	}
	return putCount
}

// readAll returns the steps of member after index that are not empty.
func (f *fixture) readAll(member protocol.MemberID, index uint64) (steps []Step) {
	for step := (Step{Index: f.log.GetStartIndex(member, index)}); !step.IsAtEnd; {
		if step = f.log.FindNext(member, step.Index); !step.IsEmpty() {
			steps = append(steps, step)
		}
	}
	return steps
}

func (f *fixture) checkReceived(member protocol.MemberID, expected string) {
	f.t.Helper()
	var parts []string
	for _, step := range f.readAll(member, 0) {
		if step.AcknowledgedSequence != 0 {
			parts = append(parts, fmt.Sprint("ack", step.AcknowledgedSequence))
		}
		if step.IsGap {
			parts = append(parts, "gap")
		} else if step.Message != nil {
			parts = append(parts, step.Message.Text)
		}
	}
	if actual := strings.Join(parts, " "); actual != expected {
		f.t.Fatalf("member %d receives %q, expected %q", member, actual, expected)
	}
}

func TestPackageDependsOnNoFailureDetection(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil || !strings.Contains(string(output), "/cluster/roster\n") {
		t.Fatalf("go list printed %q with error %v, expected the package's dependencies", output, err)
	}
	for _, name := range []string{"/liveness", "/detector", "/sfu/control"} {
		if strings.Contains(string(output), name) {
			t.Errorf("the package depends on %s", name)
		}
	}
}

func TestMessageIsVisibleOnlyAfterItsCommit(t *testing.T) {
	f := newFixture(t)
	f.send(1, "a")
	f.startWrite()
	f.send(1, "b")
	f.checkReceived(1, "")
	f.log.HandleCommit(f.now)
	f.checkReceived(1, "a")
	f.checkReceived(2, "a")
}

func TestNextOwnerContinuesAWriteWhoseReplyWasLost(t *testing.T) {
	f := newFixture(t)
	f.send(1, "a")
	f.startWrite()
	f.send(1, "unwritten")
	f.claim(wire.DataStatus{})
	if actual := f.log.GetAcceptedSequence(1); actual != 1 {
		t.Fatalf("the accepted sequence is %d, expected 1", actual)
	}
	f.checkReceived(2, "a")
}

func TestExpiredMessagesAreAGapOnlyForTheirRecipients(t *testing.T) {
	f := newFixture(t)
	f.send(1, "to all")
	f.header.Version = 5
	f.send(1, "private", 4, 6)
	f.flush()
	f.now = f.now.Add(Retention + time.Second)
	f.log.ExpireByAge(f.now)
	f.now = f.now.Add(maxPruneDelay)
	f.header.Version = 6
	f.flush()
	if entries := f.read(schema.NewPrefixOperation(store.Get, roster.GetMessagePrefix(room))); len(entries) != 1 {
		t.Fatalf("the store has %d keys, expected only the summary", len(entries))
	}
	f.claim(wire.DataStatus{})
	for member, expected := range map[protocol.MemberID]string{1: "ack2", 2: "gap", 4: "gap", 5: "", 6: ""} {
		f.checkReceived(member, expected)
	}
}

func TestMissingEntryIsAGapOnlyBeforeItsEnd(t *testing.T) {
	f := newFixture(t)
	for _, text := range []string{"a", "b", "c"} {
		f.send(1, text)
		f.flush()
	}
	entries := f.read(roster.NewMessagePageRead(room, 0))
	f.read(store.Operation{Kind: store.Delete, Key: entries[1].Key})
	index := f.log.GetCommittedIndex() - 1
	f.claim(wire.DataStatus{})
	f.checkReceived(2, "a gap c")
	if steps := f.readAll(2, index); len(steps) != 1 || steps[0].IsGap {
		t.Fatalf("a member that has the missing entry receives %+v, expected only the last message", steps)
	}
}

func TestEscapesDoNotEnlargeAnEntry(t *testing.T) {
	f := newFixture(t)
	for range 100 {
		f.send(1, strings.Repeat("<", protocol.MaxDataBytes))
	}
	f.startWrite()
	if actual := f.header.Messages.EndOffset; actual > 2*MaxEntryBytes {
		t.Fatalf("the entry has %d bytes, the limit is %d", actual, 2*MaxEntryBytes)
	}
}

// Each reader must get each of its messages once and in order, or else a gap that covers it, and never a needless gap.
func TestRandomHistoriesGiveAGapExactlyForMissedMessages(t *testing.T) {
	for seed := range uint64(150) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		var committed []roster.StoredMessage
		indexes := map[protocol.MemberID]uint64{}
		pickMember := func() protocol.MemberID { return protocol.MemberID(1 + random.Uint64N(f.header.Version)) }
		for range 60 {
			switch random.IntN(9) {
			case 0:
				f.header.Version++
			case 1:
				f.now = f.now.Add(time.Duration(random.IntN(50)) * time.Second)
				f.log.ExpireByAge(f.now)
				f.flush()
			case 2:
				if random.IntN(2) == 0 {
					f.mirror = &Mirror{}
				}
				f.claim(f.log.GetStatus(f.now))
			case 3:
				f.database.Restore(memstore.New())
				f.report(f.mirror)
			case 4, 5:
				member := pickMember()
				indexes[member] = checkSteps(t, seed, member, indexes[member], f.readAll(member, indexes[member]), committed)
			default:
				for range 1 + random.IntN(3) {
					f.send(pickMember(), "text", []protocol.MemberID{pickMember(), pickMember() + 1}[:random.IntN(3)]...)
					committed = append(committed, f.log.records[len(f.log.records)-1].StoredMessage)
				}
				f.flush()
			}
		}
		for member := protocol.MemberID(1); uint64(member) <= f.header.Version; member++ {
			index := checkSteps(t, seed, member, indexes[member], f.readAll(member, indexes[member]), committed)
			if missed := listExpected(member, index, math.MaxUint64, committed); len(missed) > 0 {
				t.Fatalf("seed %d: member %d never gets messages %v", seed, member, missed)
			}
		}
	}
}

// listExpected returns the indexes of other members' messages for member, after index and up to lastIndex.
func listExpected(member protocol.MemberID, index, lastIndex uint64, committed []roster.StoredMessage) (indexes []uint64) {
	for _, message := range committed {
		data := message.Data
		isAddressed := member <= message.LastMemberID && (len(data.To) == 0 || slices.Contains(data.To, member))
		if isAddressed && data.From != member && data.Index > index && data.Index <= lastIndex {
			indexes = append(indexes, data.Index)
		}
	}
	return indexes
}

// checkSteps returns the member's next position.
func checkSteps(t *testing.T, seed uint64, member protocol.MemberID, index uint64, steps []Step, committed []roster.StoredMessage) uint64 {
	t.Helper()
	for _, step := range steps {
		lastIndex := step.Index
		if step.Message != nil {
			if lastIndex--; step.Message.From != member && len(listExpected(member, lastIndex, step.Index, committed)) != 1 {
				t.Fatalf("seed %d: member %d receives %+v, which is not for it", seed, member, step.Message)
			}
		}
		if missed := listExpected(member, index, lastIndex, committed); step.Index <= index || step.IsGap != (len(missed) > 0) {
			t.Fatalf("seed %d: member %d at index %d takes step %+v, which skips %v", seed, member, index, step, missed)
		}
		index = step.Index
	}
	return index
}
