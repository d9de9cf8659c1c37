package ice

import "github.com/curvato/steadycall/internal/platform/prefetch"

// PrefetchMedia prefetches what HandleMedia touches, in stages 0 and 1.
func (a *Agent) PrefetchMedia(stage int) {
	if stage == 0 {
		prefetch.Object(a)
	} else if stage == 1 && a.selected != nil {
		prefetch.Fields(a.selected, &a.selected.lastResponseTime)
	}
}
