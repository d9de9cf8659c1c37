package scenario

import (
	"math/rand/v2"
	"sort"
	"time"
)

// Spikes describes recurring interruptions of a link that keeps its rate, such as a Wi-Fi scan causes.
type Spikes struct {
	// Every is the time from the end of one spike to the start of the next. Its zero value means no spikes.
	Every, Length Range[time.Duration]
	Effect        SpikeEffect
}

// SpikeEffect is what a spike does to the packets that are sent during it.
type SpikeEffect struct {
	// The extra delay grows to Delay within Rise, but holds no packet beyond the spike's end.
	Delay, Rise time.Duration
	// Loss is the share of the packets that are dropped.
	Loss float64
}

// SpikeSchedule is the spikes of one link direction.
type SpikeSchedule struct {
	Intervals []Interval
	Effect    SpikeEffect
}

// GetImpairment returns the extra delay and the probability of loss for a packet that is sent at sendTime.
func (s *SpikeSchedule) GetImpairment(sendTime time.Duration) (delay time.Duration, loss float64) {
	index := sort.Search(len(s.Intervals), func(index int) bool { return s.Intervals[index].End > sendTime })
	if index == len(s.Intervals) || sendTime < s.Intervals[index].Start {
		return 0, 0
	}
	spike, delay := s.Intervals[index], s.Effect.Delay
	if elapsed := sendTime - spike.Start; elapsed < s.Effect.Rise {
		delay = time.Duration(float64(delay) * float64(elapsed) / float64(s.Effect.Rise))
	}
	return min(delay, spike.End-sendTime), s.Effect.Loss
}

func readSpikes(v value) (spikes Spikes) {
	v.readFields(fields{
		"every":  assign(&spikes.Every, newRangeReader(newDurationReader(minPeriod))),
		"length": assign(&spikes.Length, newRangeReader(readDuration)),
		"delay":  assign(&spikes.Effect.Delay, readDuration),
		"rise":   assign(&spikes.Effect.Rise, readDuration),
		"loss":   assign(&spikes.Effect.Loss, readShare),
	}, "every", "length")
	return spikes
}

// drawSchedule returns a member's spikes up to horizon. They coincide in two directions with equal values.
func (s Spikes) drawSchedule(memberSeed uint64, horizon time.Duration) SpikeSchedule {
	schedule := SpikeSchedule{Effect: s.Effect}
	if s.Every.High == 0 {
		return schedule
	}
	random := rand.New(rand.NewPCG(memberSeed, ^memberSeed))
	for at := s.Every.draw(random); at < horizon; at += s.Every.draw(random) {
		spike := Interval{at, at + s.Length.draw(random)}
		schedule.Intervals, at = append(schedule.Intervals, spike), spike.End
	}
	return schedule
}
