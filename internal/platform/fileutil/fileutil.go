// Package fileutil writes the files that cannot be recreated: secrets and backups.
package fileutil

import (
	"errors"
	"os"
	"path/filepath"
)

// WriteNewFile creates path and its directory, and syncs content to it. It refuses to replace a file.
func WriteNewFile(path string, content []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
