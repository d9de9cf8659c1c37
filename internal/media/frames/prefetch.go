package frames

import (
	"unsafe"

	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// PrefetchFields loads the fields that sending the frame reads.
func (f *Frame) PrefetchFields() { prefetch.Prefix(f, unsafe.Offsetof(f.DependencyDescriptor)) }
