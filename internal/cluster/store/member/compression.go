package member

import (
	"net/http"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/curvato/steadycall/internal/cluster/store/maskedgzip"
)

// minCompressionRoundTrip exceeds the distance between zones. From there on, TCP's window limits a stream before the CPU does.
const minCompressionRoundTrip = 25 * time.Millisecond

// compressStreams compresses the Raft streams that handler opens while isEnabled. A write has its room's header twice, and
// the field names of JSON. etcd reads a stream with Go's HTTP client, which asks for gzip and decodes it.
// See journal/store-backlog.md.
func compressStreams(handler http.Handler, isEnabled func() bool) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, rafthttp.RaftStreamPrefix+"/") && request.Header.Get("Accept-Encoding") == "gzip" && isEnabled() {
			writer = &compressingWriter{ResponseWriter: writer}
		}
		handler.ServeHTTP(writer, request)
	})
}

// compressingWriter compresses a response whose handler has called WriteHeader with status 200.
type compressingWriter struct {
	http.ResponseWriter
	compressor *maskedgzip.Writer
}

func (w *compressingWriter) WriteHeader(statusCode int) {
	if statusCode == http.StatusOK {
		w.Header().Set("Content-Encoding", "gzip")
		w.compressor = maskedgzip.NewWriter(w.ResponseWriter)
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *compressingWriter) Write(data []byte) (int, error) {
	if w.compressor == nil {
		return w.ResponseWriter.Write(data)
	}
	return w.compressor.Write(data)
}

// Flush implements http.Flusher. The next Write returns its error.
func (w *compressingWriter) Flush() {
	if w.compressor != nil {
		_ = w.compressor.Flush()
	}
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}
