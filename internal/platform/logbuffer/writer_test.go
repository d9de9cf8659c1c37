package logbuffer

import (
	"bytes"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// gatedBuffer accepts writes once opened is closed.
type gatedBuffer struct {
	bytes.Buffer
	opened chan struct{}
}

func (b *gatedBuffer) Write(line []byte) (int, error) {
	<-b.opened
	return b.Buffer.Write(line)
}

func TestStalledReaderBlocksNoLogger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &gatedBuffer{opened: make(chan struct{})}
		writer := New(output, func(output io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(output, nil)) })
		defer close(writer.queue)
		logger, startTime := writer.Logger.With("room", "standup"), time.Now()
		for range 2 * maxQueuedLines {
			logger.Error("queued")
		}
		if actual := time.Since(startTime); actual != flushTimeout {
			t.Errorf("logging took %s, expected %s", actual, flushTimeout)
		}
		close(output.opened)
		synctest.Wait()
		logger.Error("last")
		text := output.String()
		if count := strings.Count(text, "msg=queued"); count != maxQueuedLines || !strings.Contains(text, "count=8192") || !strings.HasSuffix(text, "msg=last room=standup\n") {
			t.Errorf("%d queued lines were written, and the output ends with %q", count, text[len(text)-300:])
		}
	})
}
