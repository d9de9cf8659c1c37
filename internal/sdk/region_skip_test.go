package sdk

import (
	"slices"
	"testing"

	"github.com/curvato/steadycall/protocol"
)

func TestRefusalsOfACutOffRegionLeadHalfACycleOnAndReachEveryGateway(t *testing.T) {
	for gatewayCount := 1; gatewayCount <= 20; gatewayCount++ {
		f := newFixture(t)
		f.client.environment.GatewayCount = gatewayCount
		var indexes []int
		for range 2 * gatewayCount {
			indexes = append(indexes, int(f.getConnection().sent[0].Join.Attempt-1)%gatewayCount)
			f.receive(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorUnavailable, IsFatal: true, IsCutOff: true}})
			f.loop.RunFor(maxBackoff)
		}
		expectEqual(t, "index of the second gateway", gatewayCount/2, indexes[1])
		slices.Sort(indexes)
		expectEqual(t, "number of gateways reached", gatewayCount, len(slices.Compact(indexes)))
	}
}
