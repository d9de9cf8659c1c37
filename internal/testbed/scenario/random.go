package scenario

import "math/rand/v2"

// Stream names an independent sequence of random numbers, so that one part of a
// run does not shift the draws of another.
type Stream uint64

// The streams.
const (
	streamRoom Stream = iota + 1
	streamSynchronizedLink
	streamClientFaults
	// StreamFaultTargets selects the processes of faults.
	StreamFaultTargets
	// StreamLinks drives loss, jitter and reordering.
	StreamLinks
	// StreamServers drives simulated servers and their network.
	StreamServers
	// StreamSearch draws random fault schedules.
	StreamSearch
	streamRegions
)

// NewRandom returns the generator with the given index within a stream of the seed.
func (s *Scenario) NewRandom(stream Stream, index int) *rand.Rand {
	// One PCG step decorrelates generators whose seeds differ in few bits.
	mixer := rand.NewPCG(s.Seed, uint64(stream)<<48^uint64(index))
	return rand.New(rand.NewPCG(mixer.Uint64(), mixer.Uint64()))
}

func (r Range[T]) draw(random *rand.Rand) T {
	return r.Low + T(random.Float64()*float64(r.High-r.Low))
}

func drawWeighted[T any](random *rand.Rand, choices []Weighted[T]) T {
	total := 0.0
	for _, choice := range choices {
		total += choice.Weight
	}
	remaining := random.Float64() * total
	for _, choice := range choices {
		if remaining -= choice.Weight; remaining < 0 {
			return choice.Value
		}
	}
	return choices[len(choices)-1].Value
}
