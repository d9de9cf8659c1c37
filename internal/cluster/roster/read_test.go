package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

func TestScanHeadersVisitsEachRoomOnceInBoundedPages(t *testing.T) {
	for _, roomCount := range []int{0, 10, 20 * headersPerPage} {
		source := newUnreliableStore(1)
		for index := range roomCount {
			name := fmt.Sprint("room-", index)
			source.database.Apply(store.Transaction{Then: []store.Operation{schema.NewPut(schema.GetHeaderKey(name), Header{Room: name})}})
		}
		isVisited, largestPageSize, doneCount := map[string]bool{}, 0, 0
		ScanHeaders(source, func(headers []Header) {
			largestPageSize = max(largestPageSize, len(headers))
			for _, header := range headers {
				if isVisited[header.Room] {
					t.Errorf("room %q is visited twice", header.Room)
				}
				isVisited[header.Room] = true
			}
		}, func(err error) {
			if doneCount++; err != nil {
				t.Error(err)
			}
		})
		source.loop.RunFor(time.Second)
		if len(isVisited) != roomCount || largestPageSize > 2*headersPerPage || doneCount != 1 {
			t.Errorf("visited %d of %d rooms in pages of up to %d, with %d calls of done", len(isVisited), roomCount, largestPageSize, doneCount)
		}
	}
}
