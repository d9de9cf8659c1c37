package hugepage

import (
	"fmt"
	"reflect"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CollapseText maps the executable's machine code on huge pages of the page cache, which saves misses of the
// instruction TLB. It needs Linux 6.1, and a kernel and file system with huge pages for files; an error changes nothing.
func CollapseText() error {
	process, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return err
	}
	textAddress := reflect.ValueOf(CollapseText).Pointer()
	for _, mapping := range mappings {
		if mapping.StartAddr <= textAddress && textAddress < mapping.EndAddr {
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_COLLAPSE); errno != 0 {
				return fmt.Errorf("madvise(MADV_COLLAPSE) on %s: %w", mapping.Pathname, errno)
			}
			return nil
		}
	}
	return fmt.Errorf("no mapping contains the text address %#x", textAddress)
}
