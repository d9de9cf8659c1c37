package checker

// ListSpeechOutages returns the intervals in which the others spoke for over MaxSilence and no node sent the participant any of it.
// A node that receives nothing still sends reports, so Record.Silences misses such an outage.
func (s *Subject) ListSpeechOutages() (outages []Span) {
	for _, gap := range (Spans{s.connected}).Subtract(s.Record.ForwardedSpeech) {
		if gap.GetDuration() <= MaxSilence {
			continue
		}
		var lost Spans
		for _, sender := range s.Roommates {
			if sender == s {
				continue
			}
			// Later speech can still be in the sender's uplink when either record ends.
			delivered := Span{0, min(s.Record.EndAt, sender.Record.EndAt) - sender.Up.Queue - sender.Up.Delay}
			if spoken := sender.Record.Spoken.Clip(sender.connected.Intersect(gap).Intersect(delivered)); len(spoken) > 0 {
				lost = lost.Unite(spoken.Subtract(sender.findInterruptions()))
			}
		}
		if lost.GetDuration() > MaxSilence {
			outages = append(outages, Span{lost[0].Start, lost[len(lost)-1].End})
		}
	}
	return outages
}

// findInterruptions returns when the participant's link was slow, and the Aftermath of that and of each fault of its node.
func (s *Subject) findInterruptions() (interruptions Spans) {
	for _, slow := range s.SlowDown.Unite(s.SlowUp) {
		interruptions.Add(Span{slow.Start, min(slow.End, s.Record.EndAt) + Aftermath})
	}
	for _, fault := range s.Faults {
		if path, hasPath := s.FindPath(fault.At); hasPath && fault.HasHit(s, path.Address) {
			interruptions.Add(Span{fault.At, fault.At + Aftermath})
		}
	}
	return interruptions
}
