package member

import (
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

const (
	// minCompressionRoundTrip exceeds the distance between zones. From there on, TCP's window limits a stream before the CPU does.
	minCompressionRoundTrip = 25 * time.Millisecond
	// compressionLevel is the lowest that finds matches across flushes of a few hundred bytes.
	compressionLevel = 7
)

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
// It writes no trailer, since a stream has no regular end.
type compressingWriter struct {
	http.ResponseWriter
	compressor *gzip.Writer
}

func (w *compressingWriter) WriteHeader(statusCode int) {
	if statusCode == http.StatusOK {
		w.Header().Set("Content-Encoding", "gzip")
		w.compressor, _ = gzip.NewWriterLevel(w.ResponseWriter, compressionLevel) // The level is valid.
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
