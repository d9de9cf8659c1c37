//go:build !linux

package hugepage

import "errors"

// CollapseText is not supported on this system.
func CollapseText() error { return errors.ErrUnsupported }
