package frames

import (
	"time"

	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// CaptureTolerance is the error of two layers' capture times for one picture, once both have a sender report.
const CaptureTolerance = 12 * time.Millisecond

// Position identifies a picture after its frame has expired. The zero value precedes every picture.
type Position struct {
	Clock       *capture.Clock
	Layer       int
	Timestamp   int64
	CaptureTime eventloop.Time
}

// GetPosition returns the position of the frame's picture.
func (f *Frame) GetPosition() Position {
	return Position{f.Clock, f.Layer, f.Timestamp, f.CaptureTime}
}

// GetCaptureTime follows the sender's clock offset, which falls as faster packets arrive.
func (p Position) GetCaptureTime() eventloop.Time {
	if p.Clock == nil {
		return 0
	}
	clock := p.Clock
	// A first report that has queued raises the offset of every later picture.
	if clock.HasReport && p.Timestamp < clock.FirstReportedTimestamp {
		return clock.GetCaptureTime(p.Timestamp)
	}
	return min(p.CaptureTime, clock.GetCaptureTime(p.Timestamp))
}

// IsAfterCached reports whether the position is later than the cached frame f.
func (p Position) IsAfterCached(f *Frame) bool {
	// Timestamps are exact, while a report that has waited out an outage can move capture times by seconds.
	if p.Clock == f.Clock {
		return p.Timestamp > f.Timestamp
	}
	return p.GetCaptureTime().Sub(f.GetPosition().GetCaptureTime()) > CaptureTolerance
}
