package etcdstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/curvato/steadycall/internal/cluster/store"
)

const (
	// maxBatchBytes keeps a batch well under etcd's default request limit of 1.5 MiB.
	maxBatchBytes = 512 << 10
	// slotTimeout is how long a request counts toward maxInFlight, so that one that went to a dead
	// leader does not hold the queue until its deadline. A shorter one makes smaller batches on a slow disk.
	slotTimeout = 25 * time.Millisecond
	// MemberMaxOperations is the operation limit that a member needs for NewBatchInterceptor.
	MemberMaxOperations = 2 * store.MaxOperations
)

// batcher nests the transactions that wait for a free request in one etcd
// transaction. etcd's cost is mostly for each request, so this raises its limit
// several times, and adds no delay while fewer than maxInFlight are running.
type batcher struct {
	send func(*pb.TxnRequest) (*pb.TxnResponse, error)
	// maxOperations is etcd's limit. It applies to the sum of a batch's size and of the operations of any transaction in it.
	maxOperations int
	// maxInFlight is the number of concurrent requests. More would shorten
	// the queueing at moderate load, and make smaller batches at high load.
	maxInFlight int
	// isReadOnly makes it concatenate the transactions instead. etcd sends any nested one through its Raft log.
	isReadOnly bool

	mutex         sync.Mutex
	queue         []queuedRequest
	inFlightCount int
	// window is nil unless the bytes in flight are limited.
	window *writeWindow
}

type queuedRequest struct {
	*pb.TxnRequest
	done        func(*pb.TxnResponse, error)
	isUrgent    bool
	enqueueTime time.Time
}

// NewBatchInterceptor batches the transactions that reach a member from different clients. In a large
// cluster no single client has enough of them. The member must allow MemberMaxOperations.
func NewBatchInterceptor(server pb.KVServer) grpc.UnaryServerInterceptor {
	send := func(request *pb.TxnRequest) (*pb.TxnResponse, error) {
		// A batch outlives any one caller. Only a caller with a long deadline, such as a restore, waits this long.
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		return server.Txn(ctx, request)
	}
	writes := &batcher{send: send, maxOperations: MemberMaxOperations, maxInFlight: 4}
	// Each read request copies etcd's buffer of recent writes, and blocks further writes meanwhile.
	reads := &batcher{send: send, maxOperations: MemberMaxOperations, maxInFlight: 2, isReadOnly: true}
	// One linearizable read would make its whole batch wait for the leader.
	localReads := &batcher{send: send, maxOperations: MemberMaxOperations, maxInFlight: 1, isReadOnly: true}
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		transaction, isTransaction := request.(*pb.TxnRequest)
		queue := writes
		if isTransaction && isLocalRead(transaction) {
			queue = localReads
		} else if isTransaction && isReadOnly(transaction) {
			queue = reads
		}
		// A range may be large, and would delay the rest of its batch.
		if !isTransaction || queue != writes && hasRangeRead(transaction) {
			return handle(ctx, request)
		}
		var response *pb.TxnResponse
		result := make(chan error, 1)
		queue.enqueue(transaction, false, func(received *pb.TxnResponse, err error) {
			response = received
			result <- err
		})
		select {
		case err := <-result:
			return response, err
		case <-ctx.Done():
			return nil, status.Error(codes.DeadlineExceeded, ctx.Err().Error())
		}
	}
}

// enqueue calls done, which must not block, from another goroutine.
func (b *batcher) enqueue(request *pb.TxnRequest, isUrgent bool, done func(*pb.TxnResponse, error)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := len(b.queue)
	for isUrgent && index > 0 && !b.queue[index-1].isUrgent {
		index--
	}
	b.queue = slices.Insert(b.queue, index, queuedRequest{request, done, isUrgent, time.Now()})
	b.startSlot()
}

// canSend needs the mutex.
func (b *batcher) canSend() bool {
	return len(b.queue) > 0 && (b.window == nil || b.window.hasSpace(b.queue[0], 0))
}

// startSlot needs the mutex.
func (b *batcher) startSlot() {
	if b.inFlightCount < b.maxInFlight && b.canSend() {
		b.inFlightCount++
		go b.runSlot()
	}
}

// runSlot sends batches until the queue is empty, or until one is so slow that another goroutine has taken the slot.
func (b *batcher) runSlot() {
	for batch, sent := b.takeBatch(); batch != nil; batch, sent = b.takeBatch() {
		successor := time.AfterFunc(slotTimeout, b.runSlot)
		err := b.runBatch(batch)
		hasSlot := successor.Stop()
		if b.window != nil {
			b.mutex.Lock()
			b.window.handleResult(sent, err)
			b.expireRequests()
			b.startSlot()
			b.mutex.Unlock()
		}
		if !hasSlot {
			return
		}
	}
}

// expireRequests needs the mutex.
func (b *batcher) expireRequests() {
	timeout := requestTimeout
	if b.window != nil && !b.window.hasFailed {
		timeout = backlogTimeout
	}
	for ; len(b.queue) > 0 && time.Since(b.queue[0].enqueueTime) > timeout; b.queue = b.queue[1:] {
		b.queue[0].done(nil, fmt.Errorf("%w: queued for over %s", store.ErrUnknownOutcome, timeout))
	}
	if len(b.queue) == 0 {
		b.queue = nil
	}
}

// takeBatch removes the next batch from the queue. If there is none, the caller's request slot is released.
func (b *batcher) takeBatch() (batch []queuedRequest, sent transmission) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.expireRequests()
	if !b.canSend() {
		b.inFlightCount--
		return nil, sent
	}
	var count int
	if b.isReadOnly {
		count = countConcatenable(b.queue, b.maxOperations)
	} else {
		count = countIndependent(b.queue, b.maxOperations/2)
	}
	if b.window != nil {
		maxCount, byteCount := count, 0
		for count = 0; count < maxCount && b.window.hasSpace(b.queue[count], byteCount); count++ {
			byteCount += proto.Size(b.queue[count].TxnRequest)
		}
		sent = b.window.addTransmission(byteCount)
	}
	batch, b.queue = b.queue[:count:count], b.queue[count:]
	return batch, sent
}

// runBatch returns the failure of the store, if there was one. A refusal is none.
func (b *batcher) runBatch(batch []queuedRequest) error {
	if len(batch) == 1 {
		response, err := b.send(batch[0].TxnRequest)
		if batch[0].done(response, err); isRefusal(err) {
			return nil
		}
		return err
	}
	if b.isReadOnly {
		return b.runReads(batch)
	}
	request := &pb.TxnRequest{Success: make([]*pb.RequestOp, len(batch))}
	for index, queued := range batch {
		request.Success[index] = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: queued.TxnRequest}}
	}
	response, err := b.send(request)
	if isRefusal(err) {
		return b.runHalves(batch)
	}
	for index, queued := range batch {
		var nested *pb.TxnResponse
		if err == nil {
			nested = response.Responses[index].GetResponseTxn()
			nested.Header = copyHeader(response.Header)
		}
		queued.done(nested, err)
	}
	return err
}

// runHalves repeats a refused batch, so that only its invalid transactions fail.
func (b *batcher) runHalves(batch []queuedRequest) error {
	return cmp.Or(b.runBatch(batch[:len(batch)/2]), b.runBatch(batch[len(batch)/2:]))
}

func copyHeader(header *pb.ResponseHeader) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: header.ClusterId, Revision: header.Revision, RaftTerm: header.RaftTerm}
}
