package mediaserver

import (
	"runtime/debug"
	"sync/atomic"
	"time"
)

// collectionPause covers the keyframes after a takeover. A longer one lets the heap grow further.
const collectionPause = 4 * time.Second

// isCollectionPaused is global because the collector is.
var isCollectionPaused atomic.Bool

// pauseCollection postpones garbage collection. Inherited sessions grow the heap at once, and the collections
// that this triggers would free nothing and take half of each core when the workers need it most.
func pauseCollection() {
	if isCollectionPaused.CompareAndSwap(false, true) {
		percent := debug.SetGCPercent(-1)
		time.AfterFunc(collectionPause, func() {
			debug.SetGCPercent(percent)
			isCollectionPaused.Store(false)
		})
	}
}
