package member

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
)

func TestInvalidTransactionFailsAloneAndForGood(t *testing.T) {
	const transactionCount = 100
	member := newSingleMember(t, 0)
	runUntilReady(t, member)
	client, err := etcdstore.Open(etcdstore.Config{
		Endpoints: member.config.Endpoints, TLS: member.config.Identity.NewStoreTLSConfig(),
		Post: func(callback func()) { callback() }, Logger: slog.New(slog.DiscardHandler),
	})
	requireNoError(t, err)
	defer client.Close()
	var writes sync.WaitGroup
	var startWrite func(index, remainingCount int)
	startWrite = func(index, remainingCount int) {
		put, isInvalid := store.Operation{Kind: store.Put, Key: fmt.Sprint(index), Value: []byte("value")}, index%10 == 5
		transaction := store.Transaction{Then: []store.Operation{put}}
		if isInvalid {
			transaction.Then = append(transaction.Then, store.Operation{Kind: store.Delete, Key: put.Key})
		}
		client.Execute(transaction, func(_ store.Result, err error) {
			if errors.Is(err, store.ErrUnknownOutcome) && remainingCount > 0 {
				// A busy machine can exceed the deadline.
				go startWrite(index, remainingCount-1)
				return
			}
			defer writes.Done()
			if isInvalid && !errors.Is(err, store.ErrRefused) || !isInvalid && err != nil {
				t.Errorf("transaction %d with isInvalid %t has the error %v", index, isInvalid, err)
			}
		})
	}
	writes.Add(transactionCount)
	for index := range transactionCount {
		startWrite(index, 100)
	}
	writes.Wait()
}
