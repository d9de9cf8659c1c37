package placement

import (
	"testing"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

func TestStandbysRankByTheirRiskOfFailingAfterATakeover(t *testing.T) {
	ranked := []wire.Load{
		{ReservedCount: 10, Capacity: 300},
		{ReservedCount: 200, Capacity: 300},
		{Capacity: 300, IsUnreliable: true},
		{ReservedCount: 290, Capacity: 300},
		{Capacity: 300, IsUnreliable: true, Quarantine: wire.CausePacketLoss},
	}
	for index, worse := range ranked[1:] {
		if better := ranked[index]; ScoreStandby(better, 20, false) >= ScoreStandby(worse, 20, false) {
			t.Errorf("expected %+v to rank before %+v", better, worse)
		}
	}
}
