package roster

import (
	"fmt"
	"slices"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

const messageSegment = "messages/"

// StoredMessage is a data message that an owner has written to the store, because it had no standby.
type StoredMessage struct {
	Data protocol.Data `json:"data"`
	// LastMemberID is the highest of the members that had joined before the message.
	LastMemberID protocol.MemberID `json:"lastMember"`
}

func getMessagePrefix(room string) string { return schema.GetRosterPrefix(room) + messageSegment }

func getMessageKey(room string, epoch profile.Epoch, index uint64) string {
	return fmt.Sprintf("%s%08x/%016x", getMessagePrefix(room), epoch, index)
}

// IsMessageKey reports whether key holds data messages.
func IsMessageKey(key string) bool {
	rest, isRosterKey := strings.CutPrefix(key, schema.RosterPrefix)
	_, rest, _ = strings.Cut(rest, "/")
	return isRosterKey && strings.HasPrefix(rest, messageSegment)
}

// PutMessages stores messages of the owner under epoch, and deletes that owner's up to expiredIndex. It writes nothing to a deleted room.
func PutMessages(target store.Store, room string, epoch profile.Epoch, messages []StoredMessage, expiredIndex uint64, done func(error)) {
	target.Execute(store.Transaction{
		If: []store.Condition{{Key: schema.GetHeaderKey(room)}},
		Else: []store.Operation{
			{Kind: store.Delete, Key: getMessageKey(room, epoch, 0), End: getMessageKey(room, epoch, expiredIndex+1)},
			schema.NewPut(getMessageKey(room, epoch, messages[len(messages)-1].Data.Index), messages),
		},
	}, func(_ store.Result, err error) { done(err) })
}

// ReadMessages returns the messages that the owner under epoch has stored, in index order.
func ReadMessages(source store.Store, room string, epoch profile.Epoch, done func([]StoredMessage, error)) {
	read := store.Operation{Kind: store.Get, Key: getMessageKey(room, epoch, 0), End: getMessageKey(room, epoch+1, 0)}
	source.Execute(store.Transaction{Then: []store.Operation{read}}, func(result store.Result, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		chunks, err := schema.DecodeAll[[]StoredMessage](result.Entries[0])
		done(slices.Concat(chunks...), err)
	})
}

// DeleteMessages deletes the messages of the owners before epoch, and those of its own owner up to index.
func DeleteMessages(target store.Store, room string, epoch profile.Epoch, index uint64, done func(error)) {
	deletion := store.Operation{Kind: store.Delete, Key: getMessagePrefix(room), End: getMessageKey(room, epoch, index+1)}
	target.Execute(store.Transaction{Then: []store.Operation{deletion}}, func(_ store.Result, err error) { done(err) })
}
