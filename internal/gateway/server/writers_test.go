package server

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/coder/websocket"
)

func TestLargeMessageWaitsForACompressionSlotAndDelaysNoOtherSocket(t *testing.T) {
	server := startTestServer(t, 2)
	waiting, other := server.connect(), server.connect()
	for range cap(compressionSlots) {
		compressionSlots <- struct{}{}
	}
	large := bytes.Repeat([]byte("x"), minCompressedBytes)
	server.requireNoError(waiting.Write(server.ctx, websocket.MessageText, large))
	replies := make(chan []byte, 1)
	go func() {
		_, reply, _ := waiting.Read(server.ctx)
		replies <- reply
	}()
	for range 20 {
		server.exchangeMessage(other, []byte("hello"), []byte("hello"))
	}
	if len(replies) > 0 {
		t.Errorf("a message of %d bytes was written while every compression slot was taken", len(large))
	}
	for range cap(compressionSlots) {
		<-compressionSlots
	}
	if reply := <-replies; !bytes.Equal(reply, large) {
		t.Errorf("reply has %d bytes, expected %d", len(reply), len(large))
	}
}

func TestBacklogIncludesTheWritesThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := &signallingHandler{post: func(callback func()) { callback() }}
		slowWrite, hasRun := make(chan struct{}), false
		handler.writers.addSocket(callbackJob(func() { <-slowWrite }))
		handler.runAfterBacklog(func() { hasRun = true })
		if synctest.Wait(); hasRun {
			t.Error("the callback ran before an earlier write had ended")
		}
		close(slowWrite)
		if synctest.Wait(); !hasRun {
			t.Error("the callback did not run after the write")
		}
	})
}
