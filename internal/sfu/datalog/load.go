package datalog

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// maxLoadStepBytes of entries take about 1 ms to decode. A larger entry has a call of HandlePage to itself.
const maxLoadStepBytes = 64 << 10

// loader is the state of a Log between its pages.
type loader struct {
	// nextOffset starts the next page.
	nextOffset uint64
	// entryEndOffset follows the latest entry.
	entryEndOffset uint64
	// lastMemberID is the roster version at the claim.
	lastMemberID protocol.MemberID
	// clock is the latest known value of the log's clock. It does not run during the load.
	clock time.Duration
	// hasStarted is false in the first call of HandlePage, which shares its callback with the load of the roster.
	hasStarted bool
}

// Open starts the log of the owner whose claim has committed header. status is from the previous owner, or zero.
// Until IsLoaded, the caller passes HandlePage the Writer's FirstMessagePage, and then the result of each GetNextRead.
func Open(header roster.Header, status wire.DataStatus, mirror *Mirror, keys *datakey.Keyring) *Log {
	return &Log{
		room: header.Room, creationTime: header.CreationTime, owner: header.Owner, position: header.Messages,
		generationHash: header.GetGeneration(), unverifiedVersion: header.Messages.UnverifiedVersion,
		pendingSequences: map[protocol.MemberID]uint32{},
		loader: &loader{
			nextOffset: header.Messages.StartOffset, lastMemberID: protocol.MemberID(header.Version), clock: status.Clock,
		},
		mirror: mirror, keys: keys,
		retention: retention{endTime: status.RetentionEndTime},
	}
}

// GetNextRead returns the read of the next page. Its result is valid only if no other owner has claimed the room.
func (l *Log) GetNextRead() store.Operation {
	return roster.NewMessagePageRead(l.room, l.loader.nextOffset)
}

// HandlePage takes the first entries of page. The caller passes remaining, unless it is empty, to a call in a later
// callback. An undecodable entry counts as lost, and err is the cause.
func (l *Log) HandlePage(now eventloop.Time, page []store.Entry) (remaining []store.Entry, err error) {
	mustAdvance, byteCount := l.loader.hasStarted, 0
	l.loader.hasStarted = true
	for index, stored := range page {
		if byteCount += len(stored.Value); byteCount > maxLoadStepBytes && (index > 0 || !mustAdvance) {
			return page[index:], err
		}
		switch {
		case stored.Key == roster.GetMessageSummaryKey(l.room):
			err = errors.Join(err, l.loadSummary(stored))
		case stored.Key < roster.GetMessageEntryKey(l.room, 0):
			err = errors.Join(err, l.loadUnorderedMessages(stored))
		case stored.Key < roster.GetMessageEntryKey(l.room, l.position.EndOffset):
			err = errors.Join(err, l.loadEntry(stored))
		}
	}
	if l.loader.nextOffset += roster.MessagePageBytes; l.loader.nextOffset >= l.position.EndOffset {
		l.finishLoad(now)
	}
	return nil, err
}

func (l *Log) loadSummary(stored store.Entry) (err error) {
	if l.expired, err = schema.Decode[summary](stored); err != nil {
		return err
	}
	l.committed.addSummary(&l.expired)
	lastIndex := l.expired.LastIndex
	l.committedIndex, l.storedIndex, l.retention.prunedIndex = lastIndex, lastIndex, lastIndex
	l.mirrorValue(wire.MessageKey{Offset: l.position.StartOffset, IsSummary: true, LastIndex: lastIndex}, stored.Value)
	return nil
}

// loadUnorderedMessages takes a chunk that an owner of an earlier release has stored while it had no standby.
func (l *Log) loadUnorderedMessages(stored store.Entry) error {
	messages, err := schema.Decode[[]roster.StoredMessage](stored)
	for _, message := range messages {
		// Those owners stored gap notices too, and could repeat each other's messages.
		if message.Data.From == 0 || message.Data.Sequence <= l.GetAcceptedSequence(message.Data.From) {
			continue
		}
		if message.Data.Index != l.committedIndex+1 {
			l.loadRecord(newLossRecord(message.Data.Index-1, message.LastMemberID))
		}
		l.loadRecord(newRecord(message))
	}
	return err
}

func (l *Log) loadEntry(stored store.Entry) error {
	plaintext, err := l.keys.Decrypt(l.room, stored.Value)
	if err != nil {
		return fmt.Errorf("key %q: %w", stored.Key, err)
	}
	decoded, err := schema.Decode[entry[roster.StoredMessage]](store.Entry{Key: stored.Key, Value: plaintext})
	offset, offsetErr := strconv.ParseUint(stored.Key[strings.LastIndexByte(stored.Key, '/')+1:], 16, 64)
	if err = errors.Join(err, offsetErr); err != nil {
		return err
	}
	if offset < l.loader.entryEndOffset {
		// A report has left this entry from a history that the room has not continued.
		return nil
	}
	var records []record
	if decoded.Summary != nil {
		records = append(records, newPlaceholder(decoded.Summary))
	}
	for _, message := range decoded.Messages {
		records = append(records, newRecord(message))
	}
	if len(records) == 0 {
		return fmt.Errorf("key %q has neither messages nor a summary", stored.Key)
	}
	l.loader.clock = max(l.loader.clock, decoded.Time)
	if decoded.PreviousIndex > l.committedIndex {
		lastMemberID := records[0].LastMemberID
		records = append([]record{newLossRecord(decoded.PreviousIndex, lastMemberID)}, records...)
	}
	for _, loaded := range records {
		loaded.commitTime = decoded.Time
		l.loadRecord(loaded)
	}
	l.retention.entries = append(l.retention.entries, storedEntry{offset, l.committedIndex})
	l.storedIndex, l.loader.entryEndOffset = l.committedIndex, offset+uint64(len(stored.Value))
	l.mirrorValue(wire.MessageKey{Offset: offset, LastIndex: records[len(records)-1].Data.Index}, stored.Value)
	return nil
}

func (l *Log) mirrorValue(key wire.MessageKey, value []byte) {
	l.mirror.addValue(l.creationTime, key, value)
}

// loadRecord skips a record that the summary covers. A summary can end within an entry.
func (l *Log) loadRecord(loaded record) {
	if loaded.Data.Index > l.committedIndex {
		l.records, l.committedIndex = append(l.records, loaded), loaded.Data.Index
		l.committed.addRecord(&loaded)
		l.retainedBytes += loaded.byteCount
	}
}

func (l *Log) finishLoad(now eventloop.Time) {
	l.setClock(now, l.loader.clock)
	// An epoch can repeat in a later generation, so the counter starts at a different value in each.
	l.nextIndex = max(uint64(l.owner.Epoch)<<epochShift+uint64(l.generationHash), l.committedIndex, l.position.LastIndex) + 1
	// The header may be from an earlier release, follow a fork of the room's history, or contradict the keys.
	if !l.position.IsTracked || l.unverifiedVersion != 0 || l.committedIndex != l.position.LastIndex {
		loss := newLossRecord(l.nextIndex, l.loader.lastMemberID)
		loss.commitTime, l.lossIndex = l.loader.clock, l.nextIndex
		l.loadRecord(loss)
		l.nextIndex++
	}
	l.loader = nil
	l.expireBySize(now)
}
