package checker

import "time"

// CheckTotalBitrate adds a violation of promise 4 for each participant to which all nodes together sent more than
// MaxWindowRatio of the window's highest estimate. It goes by the times of arrival, so it needs virtual time.
func (r *Run) CheckTotalBitrate(verdict *Verdict) {
	interval := GetSampleInterval(r.Plan)
	sampleCount := int(WindowLength / interval)
	for _, subject := range verdict.Subjects {
		samples := subject.Record.Samples
		for start := 0; sampleCount > 0 && start+sampleCount <= len(samples); start++ {
			var byteCount uint32
			var estimateKbps uint16
			for _, sample := range samples[start : start+sampleCount] {
				estimateKbps = max(estimateKbps, sample.MaxEstimateKbps)
				for _, count := range sample.Bytes {
					byteCount += count
				}
			}
			sentKbps := 8 * float64(byteCount) / float64(WindowLength.Milliseconds())
			if estimateKbps > 0 && sentKbps > MaxWindowRatio*float64(estimateKbps) {
				verdict.add(PromiseBitrate, DescribeParticipant(subject.Participant), time.Duration(start)*interval,
					"all nodes together sent %.0f kbps, over 110%% of the highest estimate of %d kbps", sentKbps, estimateKbps)
				break
			}
		}
	}
}
