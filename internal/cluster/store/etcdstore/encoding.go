package etcdstore

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/curvato/steadycall/internal/cluster/store"
)

func encodeTransaction(transaction store.Transaction) *pb.TxnRequest {
	request := &pb.TxnRequest{Success: encodeOperations(transaction.Then), Failure: encodeOperations(transaction.Else)}
	for _, operation := range request.Success {
		if read := operation.GetRequestRange(); read != nil {
			read.Serializable = transaction.IsLocalRead
		}
	}
	for _, condition := range transaction.If {
		compare := &pb.Compare{Key: []byte(condition.Key), Result: pb.Compare_EQUAL}
		if condition.Value != "" {
			compare.Target, compare.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: []byte(condition.Value)}
		} else {
			compare.Target, compare.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: condition.Revision}
		}
		request.Compare = append(request.Compare, compare)
	}
	return request
}

func encodeOperations(operations []store.Operation) []*pb.RequestOp {
	requests := make([]*pb.RequestOp, len(operations))
	for index, operation := range operations {
		key, end := []byte(operation.Key), []byte(operation.End)
		requests[index] = &pb.RequestOp{}
		switch operation.Kind {
		case store.Get:
			requests[index].Request = &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: end, Revision: operation.Revision}}
		case store.Put:
			requests[index].Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: operation.Value}}
		case store.Delete:
			requests[index].Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end}}
		}
	}
	return requests
}

func decodeResult(response *pb.TxnResponse) store.Result {
	result := store.Result{
		HasSucceeded: response.Succeeded, StoreID: response.Header.ClusterId, Revision: response.Header.Revision,
		Entries: make([][]store.Entry, len(response.Responses)),
	}
	for index, operation := range response.Responses {
		result.Entries[index] = decodeEntries(operation.GetResponseRange().GetKvs()...)
	}
	return result
}

func decodeEntries(pairs ...*mvccpb.KeyValue) []store.Entry {
	var entries []store.Entry
	for _, pair := range pairs {
		entries = append(entries, store.Entry{Key: string(pair.Key), Value: pair.Value, Revision: pair.ModRevision})
	}
	return entries
}
