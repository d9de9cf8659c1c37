package recording

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/recording/webm"
)

const (
	directoryMode, fileMode = 0o750, 0o640
	// The file reserveName holds reserveSize bytes of the disk for the last manifest.
	reserveName, reserveSize = ".reserve", 1 << 20
)

// directory holds the files of one recording. No name in its path or in theirs comes from a user.
type directory struct {
	path       string
	createFile func(name string) (webm.File, error)
	// isLinked means that the directory's own entry is on the disk.
	isLinked bool
}

// createDirectory fails if outputDirectory cannot take a recording.
func createDirectory(outputDirectory string, startTime time.Time) (*directory, error) {
	path := filepath.Join(outputDirectory, startTime.UTC().Format("20060102T150405Z")+"-"+strings.ToLower(rand.Text()[:8]))
	if err := cmp.Or(os.MkdirAll(outputDirectory, directoryMode), os.Mkdir(path, directoryMode)); err != nil {
		return nil, err
	}
	d := &directory{path: path, createFile: func(name string) (webm.File, error) {
		return os.OpenFile(filepath.Join(path, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	}}
	// A file system may compress zeros.
	filler := make([]byte, reserveSize)
	_, _ = rand.Read(filler)
	if err := os.WriteFile(filepath.Join(path, reserveName), filler, fileMode); err != nil {
		d.discard()
		return nil, err
	}
	return d, nil
}

// discard removes a directory that has no media.
func (d *directory) discard() { _ = os.RemoveAll(d.path) }

func (d *directory) removeFile(name string) { _ = os.Remove(filepath.Join(d.path, name)) }

// writeManifest replaces the manifest on the disk, or leaves it as it was.
func (d *directory) writeManifest(manifest *Manifest) error {
	data, err := json.MarshalIndent(manifest, "", " ")
	if err != nil {
		return err
	}
	const temporaryName = "." + manifestName
	file, err := d.createFile(temporaryName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(data, '\n'), 0)
	if err = cmp.Or(err, file.Sync(), file.Close()); err != nil {
		d.removeFile(temporaryName)
		return err
	}
	if err := os.Rename(filepath.Join(d.path, temporaryName), filepath.Join(d.path, manifestName)); err != nil {
		return err
	}
	if !d.isLinked {
		if err := syncDirectory(filepath.Dir(d.path)); err != nil {
			return err
		}
		d.isLinked = true
	}
	return syncDirectory(d.path)
}

func syncDirectory(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}
