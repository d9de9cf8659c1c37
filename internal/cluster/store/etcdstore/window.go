package etcdstore

import "time"

const (
	// initialWindowBytes holds the claims of about 30 rooms. All processes may send that much at once.
	initialWindowBytes = 64 << 10
	// windowIncrementBytes is added to each estimate, so that processes converge on similar shares, and none gets less.
	// The store must commit this much for every process within etcd's timeout of a proposal.
	windowIncrementBytes = 2 << 10
	// urgentAllowanceBytes lets a few urgent writes exceed a full window, which spares them the wait for a result.
	urgentAllowanceBytes = 8 << 10
	// maxWindowGrowth is the largest factor by which the window grows in one round trip.
	maxWindowGrowth = 4
	// maxTargetLatency ends a feedback loop: the target follows the probes, which a store that lacks CPU delays too.
	maxTargetLatency = 2 * time.Second
	// windowResetInterval is the time without a late result after which the window is at least initialWindowBytes.
	windowResetInterval = 10 * time.Second
)

// writeWindow limits the bytes of a client's writes in flight to what the store commits within a target latency.
// etcd accepts proposals without limit, and replicates each one even if its caller has given up.
// The excess waits in the client, where an urgent write can pass it and an expired one costs the store nothing.
// It is not safe for concurrent use. See journal/store-backlog.md.
type writeWindow struct {
	getRequestTimeout func() time.Duration

	sizeBytes, inFlightBytes int
	// lateTime is that of the latest result that exceeded the target latency.
	lateTime time.Time
	// hasFailed means that the latest result was an error.
	hasFailed bool
}

// transmission is one request in flight.
type transmission struct {
	sendTime time.Time
	// inFlightBytes is the window's at sendTime, including byteCount.
	byteCount, inFlightBytes int
}

// hasSpace reports whether next may be sent together with byteCount other bytes. Its own size does not count, since it may exceed any window.
func (w *writeWindow) hasSpace(next queuedRequest, byteCount int) bool {
	if w.sizeBytes < initialWindowBytes && time.Since(w.lateTime) > windowResetInterval {
		w.sizeBytes = initialWindowBytes
	}
	if next.isUrgent {
		byteCount -= urgentAllowanceBytes
	}
	return w.inFlightBytes+byteCount < w.sizeBytes
}

func (w *writeWindow) addTransmission(byteCount int) transmission {
	w.inFlightBytes += byteCount
	return transmission{time.Now(), byteCount, w.inFlightBytes}
}

// handleResult applies Little's law: the bytes in flight divided by their latency are the rate that this client gets.
func (w *writeWindow) handleResult(sent transmission, err error) {
	// Reads may wait behind the same backlog, so the target is below their timeout.
	target, latency := min(w.getRequestTimeout()*3/4, maxTargetLatency), time.Since(sent.sendTime)
	estimateSize := func(inFlightBytes int) int {
		return int(float64(inFlightBytes)*min(target.Seconds()/latency.Seconds(), maxWindowGrowth)) + windowIncrementBytes
	}
	if latency > target {
		// The first request of a burst was sent with little in flight.
		w.sizeBytes, w.lateTime = min(w.sizeBytes, estimateSize(max(sent.inFlightBytes, w.inFlightBytes))), time.Now()
	} else if err == nil {
		w.sizeBytes = max(w.sizeBytes, estimateSize(sent.inFlightBytes))
	}
	w.inFlightBytes -= sent.byteCount
	w.hasFailed = err != nil
}
