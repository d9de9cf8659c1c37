package etcdstore

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

// countConcatenable returns how many leading read-only transactions, at least one, can share a request of
// maxOperations. One with a condition needs its own.
func countConcatenable(queue []queuedRequest, maxOperations int) int {
	for index, queued := range queue {
		if maxOperations -= max(1, len(queued.Success)); maxOperations < 0 || len(queued.Compare) > 0 {
			return max(1, index)
		}
	}
	return len(queue)
}

// runReads sends the reads of batch as one transaction, and gives each request its part of the response.
func (b *batcher) runReads(batch []queuedRequest) error {
	request := &pb.TxnRequest{}
	for _, queued := range batch {
		request.Success = append(request.Success, queued.Success...)
	}
	response, err := b.send(request)
	if isRefusal(err) {
		return b.runHalves(batch)
	}
	start := 0
	for _, queued := range batch {
		if err != nil {
			queued.done(nil, err)
			continue
		}
		end := start + len(queued.Success)
		queued.done(&pb.TxnResponse{Header: copyHeader(response.Header), Succeeded: true, Responses: response.Responses[start:end:end]}, nil)
		start = end
	}
	return err
}
