package report

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const keyframeRequestWindow = 3 * time.Second

// Gaps summarizes the receivers whose forwarding node a fault hit.
type Gaps struct {
	Affected                     int      `json:"affected"`
	Rejoins                      int      `json:"rejoins"`
	ICERestarts                  int      `json:"ice_restarts"`
	NewSessions                  int      `json:"new_sessions"`
	AudioGapP50Millis            *float64 `json:"audio_gap_p50_ms"`
	AudioGapP99Millis            *float64 `json:"audio_gap_p99_ms"`
	AudioGapMaxMillis            *float64 `json:"audio_gap_max_ms"`
	VideoGapP50Millis            *float64 `json:"video_gap_p50_ms"`
	VideoGapP99Millis            *float64 `json:"video_gap_p99_ms"`
	VideoGapMaxMillis            *float64 `json:"video_gap_max_ms"`
	KeyframeRequestsPerSenderMax *float64 `json:"keyframe_requests_per_sender_max"`
	// NewStandbyP99Millis is the time from the fault until the receiver is protected on its new node,
	// by a remaining standby or by a new one.
	NewStandbyP99Millis *float64 `json:"new_standby_p99_ms"`
}

// Failover summarizes the failures. Drains appear only in Faults.
type Failover struct {
	Gaps
	// SpuriousTakeovers counts the rooms' changes of owner that no fault of the previous owner explains.
	SpuriousTakeovers int `json:"spurious_takeovers"`
	// PlannedMoves is the part of SpuriousTakeovers that was announced as planned, and NeedlessTakeovers the rest.
	PlannedMoves      int `json:"planned_moves"`
	NeedlessTakeovers int `json:"needless_takeovers"`
	// RejoinsWithoutFault is the part of AllRejoins that no server fault explains.
	RejoinsWithoutFault int      `json:"rejoins_without_fault"`
	UnprotectedShare    *float64 `json:"unprotected_share"`
	// AllRejoins counts every rejoin of the run, with or without a fault.
	AllRejoins int            `json:"all_rejoins"`
	Faults     []FaultOutcome `json:"faults"`
}

// FaultOutcome is the effect of one fault.
type FaultOutcome struct {
	AtSeconds float64  `json:"at_s"`
	Action    string   `json:"action"`
	Target    string   `json:"target"`
	Nodes     []string `json:"nodes"`
	Gaps
	// LongestAudioGapMillis is the longest run of one speaker's frames that an
	// affected receiver did not get on time, from the fault until shortly after the receiver
	// moved. It is keyed by the receiver's profile, and covers senders of the same profile.
	LongestAudioGapMillis map[string]float64 `json:"longest_audio_gap_ms"`
}

func summarizeFailover(run *checker.Run, verdict *checker.Verdict) Failover {
	failures := slices.DeleteFunc(slices.Clone(verdict.Failovers), func(failover checker.Failover) bool { return failover.Fault.IsDrain() })
	summary := Failover{Gaps: summarizeGaps(failures), Faults: []FaultOutcome{}}
	failoversByFault := map[*checker.Fault][]checker.Failover{}
	for _, failover := range verdict.Failovers {
		failoversByFault[failover.Fault] = append(failoversByFault[failover.Fault], failover)
	}
	for _, entries := range groupFaults(run.Faults) {
		fault := entries[0]
		if len(fault.Nodes) == 0 {
			continue
		}
		var affected []checker.Failover
		for _, entry := range entries {
			affected = append(affected, failoversByFault[entry]...)
		}
		summary.Faults = append(summary.Faults, FaultOutcome{
			AtSeconds: fault.At.Seconds(), Action: fault.Action, Target: fault.Target, Nodes: fault.Nodes,
			Gaps: summarizeGaps(affected), LongestAudioGapMillis: findLongestAudioGaps(affected),
		})
	}

	type takeover struct {
		room  int
		epoch profile.Epoch
	}
	spurious, planned := map[takeover]bool{}, map[takeover]bool{}
	var unprotected ratio
	for _, subject := range verdict.Subjects {
		for index, paths := 1, subject.Record.Paths; index < len(paths); index++ {
			if paths[index].Epoch != paths[index-1].Epoch && !isExplained(subject, paths[index-1], paths[index].At) {
				key := takeover{subject.Room.Index, paths[index].Epoch}
				if spurious[key] = true; slices.Contains(subject.Record.PlannedEpochs, key.epoch) {
					planned[key] = true
				}
			}
		}
		summary.AllRejoins += len(subject.Record.Rejoins)
		summary.RejoinsWithoutFault += countRejoinsWithoutFault(subject)
		if !subject.Room.IsSignallingOnly {
			measured := subject.Measured.GetDuration().Seconds()
			unprotected.add(ratio{measured - getSeconds(findProtection(subject, subject.Record.Standbys).Clip(subject.Measured)), measured})
		}
	}
	summary.SpuriousTakeovers, summary.UnprotectedShare = len(spurious), unprotected.getValue()
	summary.PlannedMoves, summary.NeedlessTakeovers = len(planned), len(spurious)-len(planned)
	return summary
}

// countRejoinsWithoutFault counts the rejoins that began while no fault had hit the subject's node,
// and later than checker.Aftermath after the start and the end of every fault.
func countRejoinsWithoutFault(subject *checker.Subject) (count int) {
	for _, rejoin := range subject.Record.Rejoins {
		path, _ := subject.FindPath(rejoin.At)
		isRecent := func(at time.Duration) bool { return rejoin.At >= at && rejoin.At-at < checker.Aftermath }
		if !slices.ContainsFunc(subject.Faults, func(fault *checker.Fault) bool {
			isOngoing := fault.HasHit(subject, path.Address) && checker.Span{Start: fault.At, End: fault.RecoverAt}.Contains(rejoin.At)
			return len(fault.Nodes) > 0 && (isOngoing || isRecent(fault.At) || isRecent(fault.RecoverAt))
		}) {
			count++
		}
	}
	return count
}

// groupFaults joins the entries in which several shards recorded one fault. faults is in time order.
func groupFaults(faults []checker.Fault) (groups [][]*checker.Fault) {
	for index := range faults {
		fault := &faults[index]
		groupIndex := slices.IndexFunc(groups, func(entries []*checker.Fault) bool {
			return fault.RoomIndexes != nil && slices.Equal(entries[0].Nodes, fault.Nodes) && fault.At-entries[0].At < checker.Aftermath
		})
		if groupIndex < 0 {
			groups = append(groups, []*checker.Fault{fault})
		} else {
			groups[groupIndex] = append(groups[groupIndex], fault)
		}
	}
	return groups
}

// isExplained reports whether a fault hit the node of a path that ended at endAt.
func isExplained(subject *checker.Subject, path checker.Path, endAt time.Duration) bool {
	return slices.ContainsFunc(subject.Faults, func(fault *checker.Fault) bool {
		return fault.HasHit(subject, path.Address) && fault.At <= endAt && path.At < fault.RecoverAt+checker.Aftermath
	})
}

// findProtection returns when the participant was connected to one of standbys that no fault had hit.
func findProtection(subject *checker.Subject, standbys []checker.Standby) (protection checker.Spans) {
	for _, standby := range standbys {
		spans := checker.Spans{standby.Span}
		for _, fault := range subject.Faults {
			if fault.HasHit(subject, standby.Address) && !fault.IsDrain() {
				spans = spans.Subtract(checker.Spans{{Start: fault.At, End: fault.RecoverAt}})
			}
		}
		protection = protection.Unite(spans)
	}
	return protection
}

func summarizeGaps(failovers []checker.Failover) Gaps {
	gaps := Gaps{Affected: len(failovers)}
	var audio, video, requestCounts, standbyDelays samples
	for _, failover := range failovers {
		subject, faultAt := failover.Subject, failover.Fault.At
		audio.addMillis(failover.AudioGap)
		video.addMillis(failover.VideoGap)
		if failover.HasRejoined {
			gaps.Rejoins++
		}
		if failover.HasRestartedICE {
			gaps.ICERestarts++
		}
		if failover.HasNewSession {
			gaps.NewSessions++
		}
		if subject.HasCamera || subject.HasScreen {
			first, _ := slices.BinarySearch(subject.Record.KeyframeRequests, faultAt)
			end, _ := slices.BinarySearch(subject.Record.KeyframeRequests, faultAt+keyframeRequestWindow)
			requestCounts = append(requestCounts, float64(end-first))
		}
		if movedAt := failover.MovedAt; movedAt < subject.Record.EndAt {
			// The client lists the new owner as its standby until it learns of the takeover, which is after movedAt.
			path, _ := subject.FindPath(movedAt)
			standbys := slices.DeleteFunc(slices.Clone(subject.Record.Standbys), func(standby checker.Standby) bool {
				return standby.Address == path.Address && standby.Start <= movedAt
			})
			for _, span := range findProtection(subject, standbys) {
				if span.End > movedAt {
					standbyDelays.addMillis(max(span.Start, movedAt) - faultAt)
					break
				}
			}
		}
	}
	gaps.AudioGapP50Millis, gaps.AudioGapP99Millis, gaps.AudioGapMaxMillis = audio.getQuantile(0.5), audio.getQuantile(0.99), audio.getQuantile(1)
	gaps.VideoGapP50Millis, gaps.VideoGapP99Millis, gaps.VideoGapMaxMillis = video.getQuantile(0.5), video.getQuantile(0.99), video.getQuantile(1)
	gaps.KeyframeRequestsPerSenderMax, gaps.NewStandbyP99Millis = requestCounts.getQuantile(1), standbyDelays.getQuantile(0.99)
	return gaps
}

func findLongestAudioGaps(failovers []checker.Failover) map[string]float64 {
	longest := map[string]float64{}
	for _, failover := range failovers {
		subject := failover.Subject
		window := checker.Span{Start: failover.Fault.At - checker.MediaDeadline, End: failover.Fault.At + checker.Aftermath}
		if movedAt := failover.MovedAt; movedAt != scenario.Forever {
			window.End = movedAt + checker.Aftermath
		}
		window.End = min(window.End, subject.Record.EndAt-checker.MediaDeadline)
		for _, sender := range subject.Roommates {
			speech := sender.Record.Spoken.Clip(window.Intersect(sender.Sending).Intersect(subject.Measured))
			if sender == subject || sender.Profile != subject.Profile || len(speech) == 0 {
				continue
			}
			gap := longest[subject.Profile]
			for _, span := range speech.Subtract(subject.Record.FindVoice(sender.Index).OnTime) {
				gap = max(gap, convertToMillis(span.GetDuration()))
			}
			longest[subject.Profile] = gap
		}
	}
	return longest
}
