package roster

import (
	"errors"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// MaxHeaderReadCount leaves operations for the two floors of all rooms, and one for the caller's store.
	MaxHeaderReadCount = (store.MaxOperations - 3) / 2
	// headersPerPage take about 5 ms to decode. Larger pages make a scan faster, and delay the loop's other work.
	headersPerPage = 500
	// firstPageBucketCount holds headersPerPage at 64,000 rooms. Each page's density sizes the next.
	firstPageBucketCount = 32
)

// Committed is a room's roster as the store holds it.
type Committed struct {
	// Generation is the store's. Only a gateway sets it.
	Generation string
	Version    uint64
	RoomState  protocol.RoomState
	// Members is in ID order, which is join order.
	Members []protocol.Member
	// Changes is the log in version order. It covers at least Retention.
	Changes []protocol.RosterChange
}

// ReadCommitted reads a room whose log may have any length. An absent room is empty, at version 0.
func ReadCommitted(loop *eventloop.Loop, source store.Store, room string, done func(Committed, error)) {
	ReadHeader(source, room, func(header Header, err error) {
		if err != nil || !header.IsStored() {
			done(Committed{}, err)
			return
		}
		ReadCopy(loop, source, header, func(stored Copy, err error) {
			// Only the state of an empty room depends on the time.
			if err != nil || stored.Header.MemberCount > 0 || stored.Header.Meeting.RoomState == (protocol.RoomState{}) {
				done(stored.toCommitted(0, 0), err)
				return
			}
			storeclock.ReadTime(source, func(storedTime storeclock.Time, err error) {
				done(stored.toCommitted(loop.GetWallTime(), storeclock.NewReading(storedTime)), err)
			})
		})
	})
}

// ReadCopy reads the room of a stored header, in that state or a later one.
func ReadCopy(loop *eventloop.Loop, source store.Store, header Header, done func(Copy, error)) {
	newLoader(loop, source, header, done).readPage()
}

// NewReadTransaction returns the transaction whose result ParseCommitted takes. It reads the whole room at once.
func NewReadTransaction(room string) store.Transaction {
	return store.Transaction{Then: newReadOperations(room)}
}

// ParseCommitted decodes the result of NewReadTransaction. An absent room is empty, at version 0.
// It has no clock, and so does not apply MeetingTimeout.
func ParseCommitted(result store.Result) (Committed, error) {
	stored, err := parseRoom(result.Entries)
	if stored.Header.IsIncomplete {
		err = ErrIncomplete
	}
	if err != nil {
		return Committed{}, err
	}
	return stored.toCommitted(0, 0), nil
}

func (c *Copy) toCommitted(now eventloop.WallTime, reading storeclock.Reading) Committed {
	committed := Committed{Version: c.Header.Version, Members: make([]protocol.Member, len(c.Members)), Changes: ToProtocol(c.Log)}
	if !c.Header.hasMeetingEnded(c.Log, now, reading) {
		committed.RoomState = c.Header.Meeting.RoomState
	}
	for index := range c.Members {
		committed.Members[index] = c.Members[index].Member
	}
	return committed
}

// ReadHeader reads the header of room, with its Floors. If the room does not exist, it is not IsStored.
func ReadHeader(source store.Store, room string, done func(Header, error)) {
	ReadHeaders(source, []string{room}, func(headers []Header, err error) { done(headers[0], err) })
}

// ReadHeaders is ReadHeader for up to MaxHeaderReadCount rooms at one instant. Even after an error, each has a Header.
func ReadHeaders(source store.Store, rooms []string, done func([]Header, error)) {
	gets := []store.Operation{{Kind: store.Get, Key: schema.LossFloorKey}, {Kind: store.Get, Key: schema.BackupFloorKey}}
	for _, room := range rooms {
		gets = append(gets, store.Operation{Kind: store.Get, Key: schema.GetFloorKey(room)}, newHeaderGet(room))
	}
	source.Execute(store.Transaction{Then: gets}, func(result store.Result, err error) {
		headers := make([]Header, len(rooms))
		for index, room := range rooms {
			if err == nil {
				headers[index], err = parseHeader(result.Entries[2*index+3])
			}
			if err == nil {
				headers[index].Floors, err = parseFloors(result.Entries[2*index+2], result.Entries[0], result.Entries[1])
			}
			headers[index].Room = room
		}
		done(headers, err)
	})
}

// ListHeaders reads the headers in the buckets [firstBucket, endBucket). If one is undecodable, done gets the others and an error.
func ListHeaders(source store.Store, firstBucket, endBucket int, done func([]Header, error)) {
	source.Execute(store.Transaction{Then: []store.Operation{newBucketsGet(firstBucket, endBucket)}}, func(result store.Result, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(parseHeaders(result.Entries[0]))
	})
}

func newBucketsGet(firstBucket, endBucket int) store.Operation {
	return store.Operation{Kind: store.Get, Key: schema.GetBucketKey(firstBucket), End: schema.GetBucketKey(endBucket)}
}

func parseHeaders(entries []store.Entry) (headers []Header, err error) {
	headers = make([]Header, 0, len(entries))
	for index := range entries {
		if header, decodeErr := parseHeader(entries[index:]); decodeErr == nil {
			headers = append(headers, header)
		} else {
			err = decodeErr
		}
	}
	return headers, err
}

// ScanHeaders passes every header to visit, in pages that neither outlast the
// store's deadline nor stall the loop. The pages are read at different instants.
func ScanHeaders(source store.Store, visit func([]Header), done func(error)) {
	var readPage func(firstBucket, bucketCount int)
	readPage = func(firstBucket, bucketCount int) {
		endBucket := min(firstBucket+bucketCount, schema.BucketCount)
		ListHeaders(source, firstBucket, endBucket, func(headers []Header, err error) {
			if err == nil {
				visit(headers)
			}
			if err != nil || endBucket == schema.BucketCount {
				done(err)
				return
			}
			readPage(endBucket, getNextPageBucketCount(bucketCount, len(headers)))
		})
	}
	readPage(0, firstPageBucketCount)
}

func newHeaderGet(room string) store.Operation {
	return store.Operation{Kind: store.Get, Key: schema.GetHeaderKey(room)}
}

func newHeaderCondition(header Header) []store.Condition {
	return []store.Condition{{Key: schema.GetHeaderKey(header.Room), Value: header.Encoded}}
}

func newReadOperations(room string) []store.Operation {
	return []store.Operation{
		newHeaderGet(room),
		schema.NewPrefixOperation(store.Get, getMemberPrefix(room)),
		schema.NewPrefixOperation(store.Get, getLogPrefix(room)),
	}
}

func parseHeader(entries []store.Entry) (Header, error) {
	if len(entries) == 0 {
		return Header{}, nil
	}
	stored, format, err := schema.DecodeWithFormat[storedHeader](entries[0])
	header := stored.toHeader()
	if err == nil && format < schema.FirstCommittingFormat {
		header.UpgradeVersion = header.Version
	}
	if err == nil && format < schema.HeaderFormat {
		header.GraceVersion = header.Version
	}
	header.Encoded, header.Revision = string(entries[0].Value), entries[0].Revision
	return header, err
}

// parseRoom decodes the result of newReadOperations.
func parseRoom(entries [][]store.Entry) (Copy, error) {
	header, headerErr := parseHeader(entries[0])
	members, membersErr := schema.DecodeAll[Record](entries[1])
	log, logErr := schema.DecodeAll[Change](entries[2])
	return newCopy(header, members, log), errors.Join(headerErr, membersErr, logErr)
}
