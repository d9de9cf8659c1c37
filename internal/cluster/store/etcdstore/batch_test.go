package etcdstore

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestEachTransactionOfABatchGetsTheClusterIDAndRevision(t *testing.T) {
	const clusterID, revision, transactionCount = 7, 42, 2
	queue := &batcher{send: func(request *pb.TxnRequest) (*pb.TxnResponse, error) {
		response := &pb.TxnResponse{Header: &pb.ResponseHeader{ClusterId: clusterID, Revision: revision}}
		for range request.Success {
			// etcd fills in only the outer header.
			nested := &pb.TxnResponse{Header: &pb.ResponseHeader{}}
			response.Responses = append(response.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: nested}})
		}
		return response, nil
	}}
	responseCount := 0
	checkResponse := func(response *pb.TxnResponse, err error) {
		if responseCount++; err != nil || response.Header.ClusterId != clusterID || response.Header.Revision != revision {
			t.Errorf("the header is %v and the error %v, expected cluster ID %d and revision %d", response.GetHeader(), err, clusterID, revision)
		}
	}
	_ = queue.runBatch([]queuedRequest{{TxnRequest: &pb.TxnRequest{}, done: checkResponse}, {TxnRequest: &pb.TxnRequest{}, done: checkResponse}})
	if responseCount != transactionCount {
		t.Errorf("%d transactions were answered, expected %d", responseCount, transactionCount)
	}
}
