//go:build !linux

package member

import "os"

// openFileSnapshot opens path itself. Only Linux has files in memory that can be opened by name.
func openFileSnapshot(path string) (*os.File, error) { return os.Open(path) }
