package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

const formatVersion = 1

// archive is the content of a backup file.
type archive struct {
	Format int `json:"format"`
	// Checksum is from computeChecksum. An older program writes none.
	Checksum string `json:"sha256,omitempty"`
	// Values are by key.
	Values map[string][]byte `json:"values"`
}

// readArchive decodes a backup file, and returns the floor of its rooms, present or deleted.
func readArchive(input io.Reader) (saved archive, floor roster.Floor, err error) {
	content, err := io.ReadAll(input)
	if err == nil {
		err = json.Unmarshal(bytes.TrimPrefix(content, []byte("\uFEFF")), &saved)
	}
	switch {
	case err != nil:
		return archive{}, floor, fmt.Errorf("the file is not a complete backup: %w", err)
	case saved.Format != formatVersion:
		return archive{}, floor, fmt.Errorf("the backup has format %d, expected %d", saved.Format, formatVersion)
	case saved.Values == nil:
		return archive{}, floor, fmt.Errorf("the backup is damaged: it has no %q", "values")
	case saved.Checksum != "" && saved.Checksum != saved.computeChecksum():
		return archive{}, floor, fmt.Errorf("the backup is damaged: its checksum is %s, expected %s", saved.computeChecksum(), saved.Checksum)
	}
	for key, value := range saved.Values {
		used, err := checkEntry(store.Entry{Key: key, Value: value})
		if err != nil {
			return archive{}, floor, fmt.Errorf("the backup is damaged, or is from a later program: %w", err)
		}
		floor = floor.Merge(used)
	}
	return saved, floor, nil
}

func (a archive) computeChecksum() string {
	digest := sha256.New()
	for _, key := range slices.Sorted(maps.Keys(a.Values)) {
		_, _ = fmt.Fprintf(digest, "%d %d %s%s", len(key), len(a.Values[key]), key, a.Values[key])
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// checkEntry verifies that the cluster can read entry, and returns the numbers that it shows to be used.
func checkEntry(entry store.Entry) (used roster.Floor, err error) {
	switch {
	case !strings.HasPrefix(entry.Key, keyPrefix):
		err = fmt.Errorf("key %q does not start with %q", entry.Key, keyPrefix)
	case strings.HasPrefix(entry.Key, schema.FloorPrefix):
		return schema.Decode[roster.Floor](entry)
	case strings.HasPrefix(entry.Key, schema.HeaderPrefix):
		header, err := schema.Decode[roster.Header](entry)
		if err == nil && schema.GetHeaderKey(header.Room) != entry.Key {
			err = fmt.Errorf("key %q has the header of room %q", entry.Key, header.Room)
		}
		return header.GetFloor(), err
	case strings.HasPrefix(entry.Key, schema.RosterPrefix), strings.HasPrefix(entry.Key, schema.RemovalPrefix):
		_, err = schema.Decode[json.RawMessage](entry)
	}
	return used, err
}
