package etcdstore

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// keyRange is [key, end), or only key if end is empty.
type keyRange struct{ key, end []byte }

// footprint is what a transaction needs of a batch.
type footprint struct {
	// Transactions may share the key of a condition, unless one of them writes it.
	conditions, writes []keyRange
	byteCount          int
}

// addTransaction returns the operations that request counts toward etcd's limit.
func (f *footprint) addTransaction(request *pb.TxnRequest) int {
	for _, condition := range request.Compare {
		f.conditions = append(f.conditions, keyRange{condition.Key, condition.RangeEnd})
		f.byteCount += len(condition.GetValue())
	}
	nestedCount := 0
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		for _, operation := range branch {
			switch operation := operation.Request.(type) {
			case *pb.RequestOp_RequestRange:
				f.byteCount += len(operation.RequestRange.Key)
			case *pb.RequestOp_RequestPut:
				f.byteCount += len(operation.RequestPut.Key) + len(operation.RequestPut.Value)
				f.writes = append(f.writes, keyRange{key: operation.RequestPut.Key})
			case *pb.RequestOp_RequestDeleteRange:
				f.byteCount += len(operation.RequestDeleteRange.Key)
				f.writes = append(f.writes, keyRange{operation.RequestDeleteRange.Key, operation.RequestDeleteRange.RangeEnd})
			case *pb.RequestOp_RequestTxn:
				nestedCount = max(nestedCount, f.addTransaction(operation.RequestTxn))
			}
		}
	}
	return max(len(request.Compare), len(request.Success), len(request.Failure)) + nestedCount
}

// countIndependent returns how many leading transactions, from one to maxCount, can share a request, if each
// may have maxCount operations. etcd evaluates all nested conditions first, and refuses a repeated write.
func countIndependent(queue []queuedRequest, maxCount int) int {
	var compared, written keySet
	var needed footprint
	for index, queued := range queue[:min(len(queue), maxCount)] {
		needed.conditions, needed.writes = needed.conditions[:0], needed.writes[:0]
		if needed.addTransaction(queued.TxnRequest) > maxCount || needed.byteCount > maxBatchBytes ||
			slices.ContainsFunc(needed.conditions, written.hasOverlap) ||
			slices.ContainsFunc(needed.writes, written.hasOverlap) || slices.ContainsFunc(needed.writes, compared.hasOverlap) {
			return max(1, index)
		}
		for _, condition := range needed.conditions {
			compared.addRange(condition)
		}
		for _, write := range needed.writes {
			written.addRange(write)
		}
	}
	return min(len(queue), maxCount)
}

// keySet is a set of keys and key ranges.
type keySet struct {
	// keys is sorted.
	keys   [][]byte
	ranges []keyRange
}

func (s *keySet) addRange(added keyRange) {
	index, _ := slices.BinarySearchFunc(s.keys, added.key, bytes.Compare)
	s.keys = slices.Insert(s.keys, index, added.key)
	if len(added.end) > 0 {
		s.ranges = append(s.ranges, added)
	}
}

// hasOverlap relies on keys holding the start of each range: of two ranges that overlap, one contains the other's start.
func (s *keySet) hasOverlap(other keyRange) bool {
	index, isFound := slices.BinarySearchFunc(s.keys, other.key, bytes.Compare)
	return isFound || index < len(s.keys) && other.contains(s.keys[index]) ||
		slices.ContainsFunc(s.ranges, func(used keyRange) bool { return used.contains(other.key) })
}

func (r keyRange) contains(key []byte) bool {
	return bytes.Compare(r.key, key) <= 0 && bytes.Compare(key, r.end) < 0
}

// hasOperation reports whether isMatch accepts an operation of request, or of a transaction nested in it.
func hasOperation(request *pb.TxnRequest, isMatch func(*pb.RequestOp) bool) bool {
	containsMatch := func(operation *pb.RequestOp) bool {
		if nested := operation.GetRequestTxn(); nested != nil {
			return hasOperation(nested, isMatch)
		}
		return isMatch(operation)
	}
	return slices.ContainsFunc(request.Success, containsMatch) || slices.ContainsFunc(request.Failure, containsMatch)
}

func isReadOnly(request *pb.TxnRequest) bool {
	return !hasOperation(request, func(operation *pb.RequestOp) bool { return operation.GetRequestRange() == nil })
}

func hasRangeRead(request *pb.TxnRequest) bool {
	return hasOperation(request, func(operation *pb.RequestOp) bool { return len(operation.GetRequestRange().GetRangeEnd()) > 0 })
}
