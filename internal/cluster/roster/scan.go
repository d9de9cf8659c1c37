package roster

import (
	"errors"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// maxConcurrentPages reads 16,000 headers in a round trip to the store.
	maxConcurrentPages = 32
	// The window grows while a page takes at most 2.5 times as long as the fastest, and maxPageQueueDelay. Twice as long is
	// no sign of a queue, since etcd starts a read's round to its quorum only after the one in progress.
	// A larger delay reads a near store faster, and holds up the process's other reads and its loop for longer.
	maxPageQueueDelay = 20 * time.Millisecond
)

// ErrScanTimeout ends a scan that has not covered every bucket within its timeout.
var ErrScanTimeout = errors.New("the store has not returned every room in time")

// Scanner is ScanHeaders for requests that await an answer. It reads as many pages at once as the store's latency
// allows. Concurrent scans share one cycle over the buckets: each gets the pages that are requested after its start.
type Scanner struct {
	loop   *eventloop.Loop
	source store.Store
	scans  []*scan
	// nextBucket starts the next page, of bucketCount buckets.
	nextBucket, bucketCount int
	inFlightCount, window   int
	// minLatency is that of the fastest page since the Scanner was idle, or 0.
	minLatency time.Duration
}

type scan struct {
	visit func([]Header)
	done  func(error)
	timer *eventloop.Timer
	// unrequestedCount and unreadCount count buckets.
	unrequestedCount, unreadCount int
	isFinished                    bool
}

// NewScanner returns an idle Scanner.
func NewScanner(loop *eventloop.Loop, source store.Store) *Scanner {
	return &Scanner{loop: loop, source: source}
}

// StartScan passes every header to visit, in any order, and then calls done. Other scans share the headers.
func (s *Scanner) StartScan(timeout time.Duration, visit func([]Header), done func(error)) {
	if len(s.scans) == 0 {
		s.nextBucket, s.bucketCount, s.window, s.minLatency = 0, firstPageBucketCount, 1, 0
	}
	started := &scan{visit: visit, done: done, unrequestedCount: schema.BucketCount, unreadCount: schema.BucketCount}
	started.timer = s.loop.RunAfter(timeout, func() { s.finishScan(started, ErrScanTimeout) })
	s.scans = append(s.scans, started)
	s.requestPages()
}

func (s *Scanner) requestPages() {
	for s.inFlightCount < s.window {
		readers := slices.DeleteFunc(slices.Clone(s.scans), func(reader *scan) bool { return reader.unrequestedCount == 0 })
		if len(readers) == 0 {
			return
		}
		// The first reader has started first, and so ends first.
		firstBucket := s.nextBucket
		bucketCount := min(s.bucketCount, schema.BucketCount-firstBucket, readers[0].unrequestedCount)
		for _, reader := range readers {
			reader.unrequestedCount -= bucketCount
		}
		s.nextBucket = (firstBucket + bucketCount) % schema.BucketCount
		s.inFlightCount++
		startTime, isTruncated := s.loop.Now(), bucketCount < s.bucketCount
		ListHeaders(s.source, firstBucket, firstBucket+bucketCount, func(headers []Header, err error) {
			s.inFlightCount--
			if err == nil {
				if !isTruncated {
					s.bucketCount = getNextPageBucketCount(bucketCount, len(headers))
				}
				s.adjustWindow(s.loop.Now().Sub(startTime))
			} else {
				s.window = 1
			}
			for _, reader := range readers {
				s.deliverPage(reader, bucketCount, headers, err)
			}
			s.requestPages()
		})
	}
}

func (s *Scanner) adjustWindow(latency time.Duration) {
	if s.minLatency == 0 || latency < s.minLatency {
		s.minLatency = latency
	}
	if latency <= s.minLatency*5/2+maxPageQueueDelay {
		s.window = min(s.window+1, maxConcurrentPages)
	} else {
		s.window = max(s.window-1, 1)
	}
}

func (s *Scanner) deliverPage(reader *scan, bucketCount int, headers []Header, err error) {
	if reader.isFinished {
		return
	}
	if err == nil {
		reader.visit(headers)
	}
	if reader.unreadCount -= bucketCount; err != nil || reader.unreadCount == 0 {
		s.finishScan(reader, err)
	}
}

func (s *Scanner) finishScan(finished *scan, err error) {
	finished.isFinished = true
	finished.timer.Stop()
	s.scans = slices.DeleteFunc(s.scans, func(other *scan) bool { return other == finished })
	finished.done(err)
}

// getNextPageBucketCount returns the buckets that hold headersPerPage, at the density of a page that has been read.
func getNextPageBucketCount(bucketCount, headerCount int) int {
	return max(1, bucketCount*headersPerPage/(headerCount+1))
}
