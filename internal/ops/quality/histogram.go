package quality

const (
	bucketCount = 12
	// minVideoSeconds of tile time qualify a call for the histograms of stall.
	minVideoSeconds = 5
)

var (
	shareBounds   = [bucketCount]float64{0, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.2, 0.5, 1}
	secondsBounds = [bucketCount]float64{0.1, 0.2, 0.3, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 30}
)

// Histogram has the form of a Prometheus histogram: Counts[i] counts the values up to Bounds[i].
type Histogram struct {
	Bounds [bucketCount]float64
	Counts [bucketCount]uint64
	Count  uint64
	Sum    float64
}

// GetBuckets returns the count of each bound.
func (h *Histogram) GetBuckets() map[float64]uint64 {
	buckets := map[float64]uint64{}
	for index, bound := range h.Bounds {
		buckets[bound] = h.Counts[index]
	}
	return buckets
}

func (h *Histogram) addValue(value float64) {
	h.Count++
	h.Sum += value
	for index, bound := range h.Bounds {
		if value <= bound {
			h.Counts[index]++
		}
	}
}

// Histograms describe the calls of one node, as the node and as the clients measure them.
type Histograms struct {
	// Each call adds its share of stall when it ends.
	NodeStall, ClientStall Histogram
	// These are in seconds.
	NodeJoinTime, ClientJoinTime, FailoverGap Histogram
}

// NewHistograms returns empty histograms.
func NewHistograms() *Histograms {
	shares, seconds := Histogram{Bounds: shareBounds}, Histogram{Bounds: secondsBounds}
	return &Histograms{shares, shares, seconds, seconds, seconds}
}
