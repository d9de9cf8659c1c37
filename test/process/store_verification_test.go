package process

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
)

func TestRunningMemberServesNoAlteredRecord(t *testing.T) {
	t.Parallel()
	const key, value = "record-key", "record-value"
	search := startRecoverySearch(t, 1)
	var revision int64
	waitUntil(t, "a write to succeed", func() bool {
		result, err := search.client.Run(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: key, Value: []byte(value)}}}, time.Second)
		revision = result.Revision
		return err == nil
	})
	for index, alteredText := range []string{key, value} {
		search.waitForReplication(revision)
		member := search.members[index]
		client, err := devcluster.OpenStoreMembers(member)
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, client.Close()) })

		generation := listGenerations(member)[0]
		path := filepath.Join(generation, databaseFiles)
		var content []byte
		waitUntil(t, "the database to have the record", func() bool {
			content, _ = os.ReadFile(path)
			return bytes.Contains(content, []byte(alteredText))
		})
		for _, match := range regexp.MustCompile(alteredText).FindAllIndex(content, -1) {
			flipBit(t, path, int64(match[0]+1)*8)
		}

		// etcd answers from its buffer until the commit has ended, so one intact reply proves nothing.
		waitUntil(t, "the member to serve from a new copy of the database", func() bool {
			isReplaced := !slices.Contains(listGenerations(member), generation)
			result, err := client.Run(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: key}}}, time.Second)
			if err != nil {
				return false
			}
			if entries := result.Entries[0]; len(entries) != 1 || entries[0].Key != key || string(entries[0].Value) != value {
				t.Fatalf("%s served %+v, expected key %q with value %q", member.Name, entries, key, value)
			}
			return isReplaced
		})
	}
}
