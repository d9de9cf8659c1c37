package placement

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A room that fills early tends to end up large, so each join predicts more. Higher weights spread
// a surge evenly over all nodes; lower ones send it to the emptiest, which then overshoot.
const (
	growthPerRoom = 5
	growthPerJoin = 5
	// growthLifetime is the time constant with which a prediction fades.
	growthLifetime = 5 * time.Second
)

// GrowthForecast predicts the members that a node's rooms without a size hint have yet to gain.
type GrowthForecast struct {
	count float64
	time  eventloop.Time
}

// AddRoom takes the creation of a room.
func (f *GrowthForecast) AddRoom(now eventloop.Time) {
	f.count, f.time = f.getDecayed(now)+growthPerRoom, now
}

// AddJoins takes the arrival of joinCount members.
func (f *GrowthForecast) AddJoins(now eventloop.Time, joinCount int) {
	f.count, f.time = f.getDecayed(now)+float64(growthPerJoin*joinCount), now
}

// GetCount returns the predicted number of further members.
func (f *GrowthForecast) GetCount(now eventloop.Time) int { return int(f.getDecayed(now)) }

func (f *GrowthForecast) getDecayed(now eventloop.Time) float64 {
	return f.count * math.Exp(-now.Sub(f.time).Seconds()/growthLifetime.Seconds())
}
