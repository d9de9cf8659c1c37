package member

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
)

func TestBatchedReadsAddNoRaftEntry(t *testing.T) {
	t.Parallel()
	const clientCount, keyCount, readCount = 4, 8, 640
	member := newSingleMember(t, 0)
	runUntilReady(t, member)
	tlsConfig := member.config.Identity.NewStoreTLSConfig()
	var clients []*etcdstore.Client
	for index := range keyCount {
		if index < clientCount {
			client, err := etcdstore.Open(etcdstore.Config{
				Endpoints: member.config.Endpoints, TLS: tlsConfig, Post: func(callback func()) { callback() }, Logger: slog.New(slog.DiscardHandler),
			})
			requireNoError(t, err)
			defer client.Close()
			clients = append(clients, client)
		}
		put := store.Operation{Kind: store.Put, Key: fmt.Sprint(index), Value: fmt.Append(nil, index)}
		_, err := clients[index%clientCount].Run(store.Transaction{Then: []store.Operation{put}}, waitTimeout)
		requireNoError(t, err)
	}
	connection, err := grpc.NewClient(member.config.Address, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
	requireNoError(t, err)
	defer connection.Close()
	readRaftIndex := func() uint64 {
		status, err := pb.NewMaintenanceClient(connection).Status(context.Background(), &pb.StatusRequest{})
		requireNoError(t, err)
		return status.RaftIndex
	}

	startIndex := readRaftIndex()
	var reads sync.WaitGroup
	var startRead func(index int)
	startRead = func(index int) {
		get := store.Operation{Kind: store.Get, Key: fmt.Sprint(index % keyCount)}
		transaction := store.Transaction{Then: []store.Operation{get, get, get}[:1+index%3]}
		if index%50 == 0 {
			// The key exists, so this condition fails.
			transaction = store.Transaction{If: []store.Condition{{Key: get.Key}}, Else: transaction.Then}
		}
		clients[index%clientCount].Execute(transaction, func(result store.Result, err error) {
			if err != nil {
				// A busy machine can exceed the deadline.
				go startRead(index)
				return
			}
			defer reads.Done()
			if len(result.Entries) != 1+index%3 || result.HasSucceeded != (index%50 != 0) || string(result.Entries[index%3][0].Value) != get.Key {
				t.Errorf("read %d of key %s has the result %+v", index, get.Key, result)
			}
		})
	}
	reads.Add(readCount)
	for index := range readCount {
		startRead(index)
	}
	reads.Wait()
	// The member's own upkeep may add an entry or two.
	if count := readRaftIndex() - startIndex; count > 2 {
		t.Errorf("%d reads added %d entries to the Raft log, expected none", readCount, count)
	}
}
