package etcdstore

import (
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curvato/steadycall/internal/cluster/store"
)

const (
	// maxBatchSize bounds both the transactions in a batch and the operations in
	// each, because etcd applies its limit to the sum of the two.
	maxBatchSize = store.MaxOperations / 2
	// maxBatchBytes keeps a batch well under etcd's default request limit of 1.5 MiB.
	maxBatchBytes = 512 << 10
	// maxInFlight is the number of concurrent requests of one batcher. More would
	// shorten the queueing at moderate load, and make smaller batches at high load.
	maxInFlight = 2
)

// batcher nests the transactions that wait for a free request in one etcd
// transaction. etcd's cost is mostly for each request, so this raises its limit
// several times, and adds no delay while fewer than maxInFlight are running.
type batcher struct {
	// send runs one request, and post runs a callback on the caller's event loop.
	send func(*pb.TxnRequest) (*pb.TxnResponse, error)
	post func(callback func())

	mutex         sync.Mutex
	queue         []queuedTransaction
	inFlightCount int
}

type queuedTransaction struct {
	store.Transaction
	done     func(store.Result, error)
	deadline time.Time
}

func (b *batcher) enqueue(transaction store.Transaction, done func(store.Result, error)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queue = append(b.queue, queuedTransaction{transaction, done, time.Now().Add(requestTimeout)})
	if b.inFlightCount < maxInFlight {
		b.inFlightCount++
		go func() {
			for batch := b.takeBatch(); batch != nil; batch = b.takeBatch() {
				b.runBatch(batch)
			}
		}()
	}
}

// takeBatch removes the next batch from the queue. If there is none, the caller's request slot is released.
func (b *batcher) takeBatch() []queuedTransaction {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for now := time.Now(); len(b.queue) > 0 && now.After(b.queue[0].deadline); b.queue = b.queue[1:] {
		done := b.queue[0].done
		b.post(func() {
			done(store.Result{}, fmt.Errorf("%w: queued for over %s", store.ErrUnknownOutcome, requestTimeout))
		})
	}
	if len(b.queue) == 0 {
		b.queue = nil
		b.inFlightCount--
		return nil
	}
	count := countIndependent(b.queue)
	batch := b.queue[:count:count]
	b.queue = b.queue[count:]
	return batch
}

// countIndependent returns how many leading transactions, at least one, can share
// a request. etcd evaluates all nested conditions first, and refuses a repeated write.
func countIndependent(queue []queuedTransaction) int {
	var used keySet
	byteCount := 0
	for index, queued := range queue[:min(len(queue), maxBatchSize)] {
		// A condition's key counts as written, because no other transaction may write it.
		var writes []store.Operation
		for _, condition := range queued.If {
			writes = append(writes, store.Operation{Key: condition.Key})
		}
		for _, branch := range [][]store.Operation{queued.Then, queued.Else} {
			for _, operation := range branch {
				byteCount += len(operation.Key) + len(operation.Value)
				if operation.Kind != store.Get {
					writes = append(writes, operation)
				}
			}
		}
		if max(len(queued.If), len(queued.Then), len(queued.Else)) > maxBatchSize || byteCount > maxBatchBytes || slices.ContainsFunc(writes, used.hasOverlap) {
			return max(1, index)
		}
		for _, write := range writes {
			used.addKeys(write)
		}
	}
	return min(len(queue), maxBatchSize)
}

// keySet is a set of keys and key ranges.
type keySet struct {
	// keys is sorted.
	keys   []string
	ranges []store.Operation
}

func (s *keySet) addKeys(operation store.Operation) {
	index, _ := slices.BinarySearch(s.keys, operation.Key)
	s.keys = slices.Insert(s.keys, index, operation.Key)
	if operation.End != "" {
		s.ranges = append(s.ranges, operation)
	}
}

// hasOverlap relies on keys holding the start of each range: of two ranges that overlap, one contains the other's start.
func (s *keySet) hasOverlap(operation store.Operation) bool {
	index, isFound := slices.BinarySearch(s.keys, operation.Key)
	return isFound || index < len(s.keys) && s.keys[index] < operation.End ||
		slices.ContainsFunc(s.ranges, func(used store.Operation) bool { return used.Key <= operation.Key && operation.Key < used.End })
}

func (b *batcher) runBatch(batch []queuedTransaction) {
	request := encodeTransaction(batch[0].Transaction)
	if len(batch) > 1 {
		request = &pb.TxnRequest{}
		for _, queued := range batch {
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: encodeTransaction(queued.Transaction)}})
		}
	}
	response, err := b.send(request)
	results := make([]store.Result, len(batch))
	switch {
	case err != nil:
	case len(batch) == 1:
		results[0] = decodeResult(response, response.Header.Revision)
	default:
		for index := range results {
			results[index] = decodeResult(response.Responses[index].GetResponseTxn(), response.Header.Revision)
		}
	}
	b.post(func() {
		for index, queued := range batch {
			queued.done(results[index], err)
		}
	})
}

func isReadOnly(transaction store.Transaction) bool {
	isWrite := func(operation store.Operation) bool { return operation.Kind != store.Get }
	return !slices.ContainsFunc(transaction.Then, isWrite) && !slices.ContainsFunc(transaction.Else, isWrite)
}
