package sim

import (
	"fmt"
	"testing"
)

func TestFaultBetweenOneNodeAndItsClientsMovesTwoSessions(t *testing.T) {
	for _, action := range []string{"isolate-clients", "isolate-clients-outbound"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			_, result := runHealthyScenario(t, fmt.Sprintf(`{duration: 12s, links: {good: %s}, rooms: [{size: 2, cameras: 0, links: good, join: {over: 1s}}],
faults: [{at: 5s, action: %s, target: "sfu:busiest", recover_after: 4s}]}`, goodLink, action))
			if failover := result.Failover; failover.Affected != 2 || failover.AllRejoins != 0 {
				t.Errorf("expected 2 affected members and no rejoin, actual %d and %d", failover.Affected, failover.AllRejoins)
			}
		})
	}
}

func TestZoneThatIsCutOffTakesNoRoom(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 30s, cluster: {sfu_nodes: 6, zones: 3, gateways: 3}, links: {good: `+goodLink+`},
rooms: [{count: 8, size: 3, cameras: 0, links: good}], faults: [{at: 8s, action: partition, target: "zone:random", recover_after: 12s}]}`)
	if failover := result.Failover; failover.Affected == 0 || failover.SpuriousTakeovers != 0 || failover.AllRejoins != 0 {
		t.Errorf("expected only the zone's own rooms to move, actual %d affected, %d other takeovers and %d rejoins",
			failover.Affected, failover.SpuriousTakeovers, failover.AllRejoins)
	}
}

func TestCallsAndRostersOutliveLossOfEveryStoreDisk(t *testing.T) {
	for _, action := range []string{"wipe", "rollback"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			runHealthyScenario(t, fmt.Sprintf(`{duration: 50s, links: {good: %s},
rooms: [{count: 2, size: 3, cameras: 0, links: good, stay: [3s, 20s], replace: true}, {size: 2, cameras: 0, links: good, stay: 10s}],
faults: [{at: 35s, action: %s, target: "store:all", recover_after: 2s}]}`, goodLink, action))
		})
	}
}

func TestLeaveThatWaitsForTheStoreCausesNoRejoin(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 22s, cluster: {sfu_nodes: 2}, links: {good: `+goodLink+`},
rooms: [{count: 12, size: 3, speaker_turn: [1s, 3s], links: good, join: {over: 1s}, stay: [6s, 30s]}],
faults: [{at: 5s, action: kill, target: "store:all", recover_after: 12s}, {at: 12s, action: kill, target: "sfu:busiest", recover_after: 8s}]}`)
	if failover := result.Failover; failover.Affected == 0 || failover.AllRejoins != 0 {
		t.Errorf("expected affected members and no rejoin, actual %d and %d", failover.Affected, failover.AllRejoins)
	}
}
