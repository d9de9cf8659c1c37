package member

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

// verifyReplies wraps intercept, and fails each request from the first reply on that has a record which the disk has altered.
func (i *instance) verifyReplies(intercept grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		reply, err := intercept(ctx, request, info, handle)
		if err != nil {
			return nil, err
		}
		switch request := request.(type) {
		case *pb.RangeRequest:
			reply := reply.(*pb.RangeResponse)
			err = i.verifyRange(request, reply, reply.Header.Revision)
		case *pb.TxnRequest:
			reply := reply.(*pb.TxnResponse)
			err = i.verifyTransaction(request, reply, reply.Header.Revision)
			// Any other transaction has passed the applyHook.
			if txn.IsTxnReadonly(request) {
				i.verifyConditions(request)
			}
		}
		if err != nil {
			i.damage.Store(&err)
		}
		if damage := i.damage.Load(); damage != nil {
			return nil, status.Error(codes.Unavailable, (*damage).Error())
		}
		return reply, nil
	}
}

func (i *instance) verifyTransaction(request *pb.TxnRequest, reply *pb.TxnResponse, revision int64) (err error) {
	operations := request.Failure
	if reply.Succeeded {
		operations = request.Success
	}
	for index, operation := range operations {
		if read := operation.GetRequestRange(); read != nil {
			err = errors.Join(err, i.verifyRange(read, reply.Responses[index].GetResponseRange(), revision))
		} else if nested := operation.GetRequestTxn(); nested != nil {
			err = errors.Join(err, i.verifyTransaction(nested, reply.Responses[index].GetResponseTxn(), revision))
		}
	}
	return err
}

func (i *instance) verifyRange(request *pb.RangeRequest, reply *pb.RangeResponse, revision int64) error {
	checksum := i.checksum.Load()
	if checksum == nil || request.KeysOnly || request.Revision > 0 {
		return nil
	}
	for _, record := range reply.Kvs {
		if !i.isIntact(checksum, record, revision) {
			return newAlteredRecordError(record)
		}
	}
	return nil
}

func newAlteredRecordError(record *mvccpb.KeyValue) error {
	return fmt.Errorf("%w: the record with key %q and revision %d differs from what was written", errDamagedDatabase, record.Key, record.ModRevision)
}

// isIntact judges a record of a reply at revision, which was read before or after the writes of that revision.
func (i *instance) isIntact(checksum *liveChecksum, record *mvccpb.KeyValue, revision int64) bool {
	checksum.mutex.RLock()
	expected, checksumRevision := checksum.GetKeyChecksum(record.Key), checksum.revision
	checksum.mutex.RUnlock()
	switch {
	case record.ModRevision > checksumRevision:
		// The watch has yet to deliver a record that was just written.
		return record.ModRevision <= revision
	case expected.ModRevision != 0 && (expected.ModRevision < revision || expected.ModRevision == record.ModRevision):
		return expected == recovery.NewKeyChecksum(record)
	}
	// The key has been written or deleted since, or is altered. etcd's index of keys is in memory.
	isIndexed, err := i.isKeyIndexed(record.Key, revision)
	wasIndexed, _ := i.isKeyIndexed(record.Key, revision-1) // If this alone is compacted, revision is too old to be the request's own.
	return err != nil || isIndexed || wasIndexed
}

func (i *instance) isKeyIndexed(key []byte, revision int64) (bool, error) {
	result, err := i.server.KV().Range(context.Background(), key, nil, mvcc.RangeOptions{Rev: revision, CountOnly: true})
	return err == nil && result.Count > 0, err
}
