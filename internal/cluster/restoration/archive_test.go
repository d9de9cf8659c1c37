package restoration

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestOutdatedCopyDoesNotReplaceTheHoldersOfALaterOne(t *testing.T) {
	archive := NewArchive(eventloop.New(0), slog.New(slog.DiscardHandler), nil)
	for _, step := range []struct {
		writeTime        eventloop.Time
		holder, expected string
	}{{2, "a", "a"}, {1, "outdated", "a"}, {2, "b", "b"}, {3, "c", "c"}} {
		copied := roster.Copy{Header: roster.Header{Room: "meeting", Version: uint64(step.writeTime), WriteTime: step.writeTime}}
		archive.ApplyDelta(copied.NewSnapshot(), []roster.Grant{{Address: step.holder}})
		if actual := archive.copies["meeting"].Holders; !slices.Equal(actual, []roster.Grant{{Address: step.expected}}) {
			t.Fatalf("Holders is %v after step %+v", actual, step)
		}
	}
}
