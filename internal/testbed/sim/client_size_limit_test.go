package sim

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func TestSizeLimitOfAllClientsMovesNoRoom(t *testing.T) {
	expectedfailure.Mark(t, "clients send large packets only to their owner, so no standby's path shows whose limit it is")
	result := runWithSizeLimit(t, `{duration: 8s, `+smallCall+`}`, sizeLimit{maxSize: 548, startTime: 4 * time.Second, isOnAllNodes: true})
	if result.moveCount > 0 {
		t.Errorf("expected no move, actual %d", result.moveCount)
	}
}
