package member

import (
	"bytes"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap/zapcore"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

// applyMessage is what etcd logs, with the request and on its apply loop, before it applies a Raft entry. It has no other hook there.
const applyMessage = "Apply"

// applyHook is a zapcore.Core that calls itself before etcd applies a transaction.
type applyHook func(*pb.TxnRequest)

func (applyHook) Enabled(level zapcore.Level) bool { return level == zapcore.DebugLevel }

func (hook applyHook) With([]zapcore.Field) zapcore.Core { return hook }

func (hook applyHook) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message != applyMessage {
		return checked
	}
	return checked.AddCore(entry, hook)
}

func (hook applyHook) Write(_ zapcore.Entry, fields []zapcore.Field) error {
	for _, field := range fields {
		if request, isRequest := field.Interface.(*pb.InternalRaftRequest); isRequest {
			hook(request.Txn)
		}
	}
	return nil
}

func (applyHook) Sync() error { return nil }

// verifyConditions sets damage if the disk has altered a record that request, which may be nil, compares.
// Each member evaluates the conditions on its own copy, so this one could take another branch than the others.
func (i *instance) verifyConditions(request *pb.TxnRequest) {
	checksum := i.checksum.Load()
	if checksum == nil || request == nil {
		return
	}
	for _, condition := range request.Compare {
		// The other mode copies etcd's buffer of recent writes.
		reader := i.server.KV().Read(mvcc.SharedBufReadTxMode, traceutil.TODO())
		result, err := reader.Range(context.Background(), condition.Key, nil, mvcc.RangeOptions{})
		reader.End()
		if err != nil || len(result.KVs) == 0 {
			continue
		}
		if record := result.KVs[0]; !bytes.Equal(record.Key, condition.Key) || checksum.contradictsRecord(record, result.Rev) {
			i.damage.Store(new(newAlteredRecordError(record)))
		}
	}
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		for _, operation := range branch {
			i.verifyConditions(operation.GetRequestTxn())
		}
	}
}

// contradictsRecord reports whether record is known not to be the last write of its key up to revision.
func (c *liveChecksum) contradictsRecord(record *mvccpb.KeyValue, revision int64) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if record.ModRevision > min(c.revision, revision) {
		return record.ModRevision > revision
	}
	expected := c.GetKeyChecksum(record.Key)
	isSuperseded := expected.ModRevision > revision || expected.ModRevision == 0 && c.revision > revision
	return !isSuperseded && expected != recovery.NewKeyChecksum(record)
}
