// Package logbuffer keeps a stalled reader of the logs from blocking the process.
package logbuffer

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLines take about 2 MB, and cover the takeover of several thousand rooms.
	maxQueuedLines = 8192
	// flushTimeout is how long an error record, or the end of the process, waits for the reader.
	flushTimeout = 100 * time.Millisecond
)

// Writer queues lines for a goroutine that writes them, and drops those beyond maxQueuedLines.
type Writer struct {
	// Logger writes through the Writer.
	Logger *slog.Logger

	queue        chan entry
	droppedCount atomic.Uint64
	// isStalled means that a Flush has timed out, and the queue has not been empty since.
	isStalled atomic.Bool
}

// entry is a line, or a request to close flushed.
type entry struct {
	line    []byte
	flushed chan struct{}
}

// New starts a Writer to output. newLogger must write each record with one call.
func New(output io.Writer, newLogger func(io.Writer) *slog.Logger) *Writer {
	w := &Writer{queue: make(chan entry, maxQueuedLines)}
	w.Logger = slog.New(flushingHandler{newLogger(w).Handler(), w})
	go w.drainQueue(output, newLogger(output))
	return w
}

// Write never blocks or fails.
func (w *Writer) Write(line []byte) (int, error) {
	select {
	case w.queue <- entry{line: bytes.Clone(line)}:
	default:
		w.droppedCount.Add(1)
	}
	return len(line), nil
}

// Flush waits until the earlier lines are written, for at most flushTimeout, and not at all while the reader is stalled.
func (w *Writer) Flush() {
	if w.isStalled.Load() {
		return
	}
	flushed := make(chan struct{})
	select {
	case w.queue <- entry{flushed: flushed}:
	default:
		return
	}
	select {
	case <-flushed:
	case <-time.After(flushTimeout):
		w.isStalled.Store(true)
	}
}

func (w *Writer) drainQueue(output io.Writer, directLogger *slog.Logger) {
	for next := range w.queue {
		if next.flushed != nil {
			close(next.flushed)
		} else {
			_, _ = output.Write(next.line) // There is nowhere to report the error.
		}
		if len(w.queue) == 0 {
			w.isStalled.Store(false)
			if count := w.droppedCount.Swap(0); count > 0 {
				directLogger.Error("dropped log lines, because standard error was not read", "count", count)
			}
		}
	}
}

// flushingHandler flushes after an error record, which may be the last one before an exit or a panic.
type flushingHandler struct {
	slog.Handler
	writer *Writer
}

func (h flushingHandler) Handle(ctx context.Context, record slog.Record) error {
	err := h.Handler.Handle(ctx, record)
	if record.Level >= slog.LevelError {
		h.writer.Flush()
	}
	return err
}

func (h flushingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return flushingHandler{h.Handler.WithAttrs(attributes), h.writer}
}

func (h flushingHandler) WithGroup(name string) slog.Handler {
	return flushingHandler{h.Handler.WithGroup(name), h.writer}
}
