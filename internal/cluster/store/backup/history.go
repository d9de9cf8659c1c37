package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/fileutil"
)

// historyName is hidden, so that a script which selects the latest file of a directory does not take it for a backup.
const historyName = ".steadycall-restore.json"

// History is the floor of the latest restore from one directory. Neither a backup nor an empty store shows an earlier restore.
type History struct {
	// BackupPath is that of the file to restore.
	BackupPath string
	// HandleWarning reports that the floor cannot be saved. The restore continues.
	HandleWarning func(error)
}

// raiseFloor returns floor, raised above the numbers that have followed the previous restore, and saves the result.
func (h *History) raiseFloor(floor roster.Floor, now time.Time) (roster.Floor, error) {
	path, err := h.resolvePath()
	if err == nil {
		var previous roster.Floor
		if previous, err = readHistory(path); err != nil {
			return floor, fmt.Errorf("read the floor of the previous restore; delete %q to continue without it: %w", path, err)
		}
		floor = floor.SkipEarlierRestore(previous, now)
		err = writeHistory(path, roster.Floor{Version: floor.Version, Epoch: floor.Epoch, CreationTime: eventloop.Time(now.UnixNano())})
	}
	if err != nil {
		h.HandleWarning(fmt.Errorf("the floor of this restore is not saved, so a later restore may repeat its numbers: %w", err))
	}
	return floor, nil
}

func (h *History) resolvePath() (string, error) {
	if info, err := os.Stat(h.BackupPath); err != nil || !info.Mode().IsRegular() {
		return "", fmt.Errorf("%q is not a regular file", h.BackupPath)
	}
	// The path may be /dev/stdin.
	resolved, err := filepath.EvalSymlinks(h.BackupPath)
	return filepath.Join(filepath.Dir(resolved), historyName), err
}

// readHistory returns the zero Floor if path is absent.
func readHistory(path string) (floor roster.Floor, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return floor, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &floor)
	}
	return floor, err
}

func writeHistory(path string, floor roster.Floor) error {
	content, err := json.Marshal(floor)
	if err != nil {
		return err
	}
	return fileutil.ReplaceFile(path, content, 0o644)
}
