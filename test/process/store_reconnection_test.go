package process

import (
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
)

func executeWrite(client store.Store) error {
	result := make(chan error, 1)
	transaction := store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: "key"}}}
	client.Execute(transaction, func(_ store.Result, err error) { result <- err })
	return <-result
}

func TestWriteDoesNotReachAStoreThatRestartedUnnoticed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{StoreCount: 1})
	client, err := cluster.OpenStore()
	requireNoError(t, err)
	defer client.Close()
	snapshots := make(chan store.WatchEvent, 1)
	cancelWatch := client.Watch("key", func(event store.WatchEvent) { snapshots <- event })
	<-snapshots
	cancelWatch()

	requireNoError(t, cluster.Processes[0].Wipe())
	restartProcesses(t, cluster.Processes...)
	read := store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: "key"}}}
	var result store.Result
	readKey := func() bool {
		result, err = client.Run(read, waitTimeout)
		return err == nil
	}
	waitUntil(t, "the client to reconnect", readKey)
	writeErr := executeWrite(client)
	waitUntil(t, "a read to succeed", readKey)
	if writeErr == nil || len(result.Entries[0]) > 0 {
		t.Fatalf("expected an error and no key, actual error %v and entries %+v", writeErr, result.Entries[0])
	}
	waitUntil(t, "a later write to succeed", func() bool { return executeWrite(client) == nil })
}
