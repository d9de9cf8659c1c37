package backup

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

const (
	// confirmationTimeout outlasts a generation that awaits no lost node.
	confirmationTimeout = 10 * time.Second
	// reconnectionTime is how long running processes take to find a store that has just started, and to check its revision.
	reconnectionTime = 2 * time.Second
	pollInterval     = 100 * time.Millisecond
	// maxSnapshotCount bounds the wait for a cluster without nodes to stop writing.
	maxSnapshotCount = 3
)

// ErrUnconfirmed means that the store may lack rooms which the nodes hold.
var ErrUnconfirmed = errors.New("no gateway has confirmed that the store holds every room of the running nodes")

// SaveConfirmed is Save, once a gateway has confirmed that the store has lost nothing which is still to be written back.
// It saves the snapshot that it has checked, since the store may be lost between any two transactions.
func SaveConfirmed(execute Executor, output io.Writer) (keyCount int, err error) {
	stored, isComplete, err := readWithoutConfirmation(execute)
	if err == nil && !isComplete {
		stored, err = readConfirmed(execute)
	}
	if err == nil {
		stored, err = stored.readRosters(execute)
	}
	if errors.Is(err, errStoreChanged) {
		err = fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	if err != nil {
		return 0, err
	}
	return writeArchive(stored.listSavedEntries(), output)
}

func readConfirmed(execute Executor) (snapshot, error) {
	key := schema.BackupRequestPrefix + rand.Text()
	if _, err := execute(store.Transaction{Then: []store.Operation{schema.NewPut(key, false)}}); err != nil {
		return snapshot{}, fmt.Errorf("%w, because the request was not written: %w", ErrUnconfirmed, err)
	}
	// A key that stays behind is harmless.
	defer func() {
		_, _ = execute(store.Transaction{Then: []store.Operation{{Kind: store.Delete, Key: key}}})
	}()
	var stored snapshot
	for deadline := time.Now().Add(confirmationTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		var err error
		stored, err = readSnapshot(execute, store.Condition{Key: key, Value: string(schema.NewPut(key, true).Value)})
		if err != nil || len(stored.entries) > 0 && !stored.isBeingRestored() {
			return stored, err
		}
	}
	return snapshot{}, fmt.Errorf("%w, because %s", ErrUnconfirmed, readRefusalCause(execute))
}

// readRefusalCause returns why a request has timed out.
func readRefusalCause(execute Executor) string {
	stored, err := readSnapshot(execute)
	record, recordErr := generation.DecodeRecord(stored.listEntries(schema.GenerationKey))
	nodes, nodesErr := registry.DecodeRecords(stored.listEntries(schema.NodePrefix))
	switch err := cmp.Or(err, recordErr, nodesErr); {
	case err != nil:
		return err.Error()
	case record.IsWaiting:
		return "the generation is not open. " + strings.TrimSuffix(generation.DescribeWait(record, nodes), ".")
	case stored.isBeingRestored():
		return "the store has lost data, which the nodes are writing back"
	default:
		return fmt.Sprintf("no gateway that reaches the store and the nodes has answered within %s", confirmationTimeout)
	}
}

// readWithoutConfirmation reports isComplete for the store of a cluster that cannot
// confirm: one that has been drained, or has not started since a restore.
func readWithoutConfirmation(execute Executor) (stored snapshot, isComplete bool, err error) {
	// This read waits for the store. An immediate write could raise a lost revision before any process has seen it.
	first, err := executeRead(execute, store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.GenerationKey}}})
	if err != nil {
		return snapshot{}, false, fmt.Errorf("read the store: %w", err)
	}
	stored.revision = first.Revision
	for range maxSnapshotCount {
		previousRevision := stored.revision
		time.Sleep(reconnectionTime)
		if stored, err = readSnapshot(execute); err != nil || stored.isBeingRestored() {
			return stored, false, err
		}
		nodes, err := registry.DecodeRecords(stored.listEntries(schema.NodePrefix))
		hasData := len(stored.listEntries(schema.HeaderPrefix))+len(stored.listEntries(schema.BackupFloorKey)) > 0
		hasActiveNode := slices.ContainsFunc(nodes, func(node *registry.Node) bool { return node.State == registry.StateActive })
		if err != nil || !hasData || hasActiveNode {
			return stored, false, err
		}
		// A changed revision may be that of another disk, which the running processes have not checked yet.
		if stored.revision == previousRevision {
			return stored, true, nil
		}
	}
	return stored, false, nil
}

func (s snapshot) listEntries(prefix string) []store.Entry {
	return slices.DeleteFunc(slices.Clone(s.entries), func(entry store.Entry) bool { return !strings.HasPrefix(entry.Key, prefix) })
}

// isBeingRestored reports whether nodes are writing back the store, or a single room.
func (s snapshot) isBeingRestored() bool {
	return len(s.listEntries(schema.WaitingGenerationKey)) > 0 ||
		slices.ContainsFunc(s.listEntries(schema.HeaderPrefix), func(entry store.Entry) bool {
			header, err := schema.Decode[roster.Header](entry)
			return err == nil && header.IsIncomplete
		})
}
