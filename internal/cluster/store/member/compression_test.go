package member

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// The client is the one with which etcd reads a stream. Each message must arrive before the next is written.
func TestCompressedStreamDeliversEachFlush(t *testing.T) {
	t.Parallel()
	messages := [][]byte{{1}, bytes.Repeat([]byte(`{"room":"a"}`), 10_000), []byte("heartbeat")}
	for _, test := range []struct {
		path                    string
		isEnabled, isCompressed bool
	}{{rafthttp.RaftStreamPrefix + "/msgapp/1", true, true}, {rafthttp.RaftStreamPrefix + "/msgapp/1", false, false}, {"/members", true, false}} {
		received := make(chan struct{}, len(messages))
		server := httptest.NewServer(compressStreams(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.WriteHeader(http.StatusOK)
			for _, message := range messages {
				_, _ = writer.Write(message)
				writer.(http.Flusher).Flush()
				select {
				case <-received:
				case <-request.Context().Done():
				}
			}
		}), func() bool { return test.isEnabled }))
		t.Cleanup(server.Close)
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		t.Cleanup(cancel)
		client, err := transport.NewTimeoutTransport(transport.TLSInfo{}, waitTimeout, waitTimeout, waitTimeout)
		requireNoError(t, err)
		response, err := client.RoundTrip(newGetRequest(ctx, t, server.URL+test.path))
		requireNoError(t, err)
		if response.Uncompressed != test.isCompressed {
			t.Errorf("%+v: the response is compressed: %t", test, response.Uncompressed)
		}
		for index, expected := range messages {
			actual := make([]byte, len(expected))
			if _, err := io.ReadFull(response.Body, actual); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("%+v: message %d differs or is missing, with error %v", test, index, err)
			}
			received <- struct{}{}
		}
		requireNoError(t, response.Body.Close())
	}
}

func newGetRequest(ctx context.Context, t *testing.T, address string) *http.Request {
	t.Helper()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	requireNoError(t, err)
	return request
}
