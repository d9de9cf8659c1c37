package roster

import (
	"fmt"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

const (
	messageSegment = "messages/"
	// MaxMessageOperations is the part of each roster transaction that is reserved for a MessageWrite.
	MaxMessageOperations = 3
	// MessagePageBytes of entries are read at a time. Larger pages load a log sooner, and delay the store's other replies.
	MessagePageBytes = 256 << 10
)

// StoredMessage is a data message with its set of possible recipients.
type StoredMessage struct {
	Data protocol.Data `json:"data"`
	// LastMemberID is at least the ID of each member that joined before the message, and below all later ones.
	LastMemberID protocol.MemberID `json:"lastMember"`
}

// MessagePosition is a header's record of the room's data log.
type MessagePosition struct {
	// IsTracked is false in a header from before the store ordered messages. Any message may be missing then.
	IsTracked bool `json:"tracked,omitzero"`
	// LastIndex is that of the latest committed message, or 0.
	LastIndex uint64 `json:"last,omitzero"`
	// StartOffset and EndOffset delimit the stored entries. An entry's offset is the total size of all before it.
	StartOffset uint64 `json:"start,omitzero"`
	EndOffset   uint64 `json:"end,omitzero"`
	// UnverifiedVersion, unless it is 0, is a roster version after which messages may be lost. The data log clears it
	// when it stores the gap.
	UnverifiedVersion uint64 `json:"unverified,omitzero"`
	// GenerationHash is only in a header of an earlier release. See Header.GetGeneration.
	GenerationHash uint32 `json:"generation,omitzero"`
}

// MayHaveMessages reports whether the room may ever have delivered a message.
func (p MessagePosition) MayHaveMessages() bool { return !p.IsTracked || p.LastIndex != 0 }

// markMessagesUnverified applies to a header that may precede the last one that its room has committed.
func (h *Header) markMessagesUnverified() {
	if h.MemberCount > 0 {
		h.Messages.UnverifiedVersion = h.Version
	}
}

// MessageWrite is the data log's part of a roster transaction.
type MessageWrite struct {
	Position MessagePosition
	// Operations has at most MaxMessageOperations.
	Operations []store.Operation
}

// MessageSource adds data messages to the transactions of a Writer.
type MessageSource interface {
	// TakeMessageWrite is called once for each transaction, and may return nil.
	TakeMessageWrite() *MessageWrite
	// FindLastDataIndex returns the LastDataIndex of a leave in the transaction of the latest TakeMessageWrite.
	FindLastDataIndex(leave *Change) uint64
	// HandleMessageCommit reports the commit of the latest MessageWrite, before Writer.HandleCommit.
	HandleMessageCommit()
}

// GetMessagePrefix returns the prefix of a room's message keys. Those of earlier releases sort first, then the
// entries, and then the summary.
func GetMessagePrefix(room string) string { return schema.GetRosterPrefix(room) + messageSegment }

// GetMessageEntryKey returns the key of the entry at offset.
func GetMessageEntryKey(room string, offset uint64) string {
	return fmt.Sprintf("%sentries/%016x", GetMessagePrefix(room), offset)
}

// GetMessageSummaryKey returns the key of the summary of a room's expired messages.
func GetMessageSummaryKey(room string) string { return GetMessagePrefix(room) + "summary" }

// IsMessageKey reports whether key holds data messages.
func IsMessageKey(key string) bool {
	rest, isRosterKey := strings.CutPrefix(key, schema.RosterPrefix)
	_, rest, _ = strings.Cut(rest, "/")
	return isRosterKey && strings.HasPrefix(rest, messageSegment)
}

// NewMessagePageRead returns the read of the page of entries that starts at offset.
func NewMessagePageRead(room string, offset uint64) store.Operation {
	start, end := GetMessageEntryKey(room, offset), GetMessageEntryKey(room, offset+MessagePageBytes)
	return store.Operation{Kind: store.Get, Key: start, End: end}
}

// newFirstMessageReads returns the reads of Writer.FirstMessagePage.
func (h Header) newFirstMessageReads() []store.Operation {
	if !h.Messages.MayHaveMessages() {
		return nil
	}
	page := NewMessagePageRead(h.Room, h.Messages.StartOffset)
	if !h.Messages.IsTracked {
		page.Key = GetMessagePrefix(h.Room)
	}
	return []store.Operation{{Kind: store.Get, Key: GetMessageSummaryKey(h.Room)}, page}
}

// addMessageWrite runs before the batch's header is built.
func (w *Writer) addMessageWrite(built *batch) {
	if w.Messages == nil {
		return
	}
	if built.messages = w.Messages.TakeMessageWrite(); built.messages != nil {
		w.stagedHeader.Messages = built.messages.Position
	}
}

// ReadAsOwner runs read, and fails unless the room's header still names this owner. It then stages a write, which
// ends this Writer or reports the loss of the store.
func (w *Writer) ReadAsOwner(read store.Operation, done func([]store.Entry, error)) {
	transaction := store.Transaction{Then: []store.Operation{newHeaderGet(w.header.Room), read}}
	w.store.Execute(transaction, func(result store.Result, err error) {
		if err != nil {
			done(nil, err)
		} else if header, err := parseHeader(result.Entries[0]); err != nil || header.Owner != w.header.Owner {
			w.StageHeader()
			done(nil, ErrConflict)
		} else {
			done(result.Entries[1], nil)
		}
	})
}
