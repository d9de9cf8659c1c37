package sdk

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// transferByteRate, in bytes a second, is the data rate above which a bulk transfer is in progress. Chat stays below it,
// and a paced backlog on the slowest supported link above it.
const transferByteRate = 2 << 10

// bulkTransfer tracks data messages that can fill the queue of a slow link, which delays the replies to pings.
type bulkTransfer struct {
	// endTime is at most signallingTimeout after the latest progress.
	endTime eventloop.Time
}

// recordProgress takes byteCount bytes of data that were received, were acknowledged, or start an upload.
func (t *bulkTransfer) recordProgress(now eventloop.Time, byteCount int) {
	duration := time.Duration(byteCount) * time.Second / transferByteRate
	t.endTime = min(max(t.endTime, now).Add(duration), now.Add(signallingTimeout))
}

func (t *bulkTransfer) isActive(now eventloop.Time) bool { return now < t.endTime }
