package control_test

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestSecondStandbyStartsAfterTheTransportSequenceOfTheFirst(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	member := c.StartRoom(room, 2)[0]
	var sequences []uint16
	for _, standby := range c.ListStandbys(room) {
		sequences = append(sequences, standby.Workers.GetReplica(member).Media.TransportSequence)
	}
	if lead := int16(sequences[1] - sequences[0]); lead < 4000 {
		t.Errorf("lead of the second standby: expected at least 4000 packets, actual %d", lead)
	}
}
