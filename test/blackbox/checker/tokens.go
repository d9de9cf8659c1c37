package checker

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// checkTokens: a token admits nobody after a removal of its identity or a loss of the store, and is otherwise accepted.
func (r *room) checkTokens() {
	for _, s := range r.sessions {
		for _, event := range s.events {
			if event.Received == nil {
				continue
			}
			request := s.events[0]
			if event.Connection != 0 {
				request = r.firstRequests[event.Connection]
			}
			r.checkTokenAnswer(s, request, event)
		}
	}
}

func (r *room) checkTokenAnswer(s *session, request, answer *record.Event) {
	refusal, isJoin := getError(answer), request.Sent.Join != nil
	switch {
	case refusal != nil && refusal.Code == "token-expired":
		isExpected := r.hasLossBetween(request.TokenTime, answer.Time)
		if request.Sent.Resume != nil {
			isExpected = r.hasRestoreBetween(s.startTime, answer.Time)
		}
		r.expect(TokenValidity, answer.Time, isExpected,
			"%s got %+v for a token of %s", s, refusal, formatTime(request.TokenTime))
	case refusal != nil && refusal.Code == "invalid-token":
		mayBeRevoked := slices.ContainsFunc(r.requests, func(removal *record.Event) bool {
			return removal.Call.Operation == "remove" && removal.Identity == s.identity &&
				removal.Call.StartTime < answer.Time && (!isStored(removal.Call) || removal.Time > request.TokenTime)
		})
		r.expect(TokenValidity, answer.Time, mayBeRevoked,
			"%s got %+v for a token of %s", s, refusal, formatTime(request.TokenTime))
	case request.Sent.Resume != nil && getJoined(answer) != nil:
		r.expect(TokenValidity, answer.Time, !r.hasRestoreBetween(s.joinTime, request.Time), "%s has resumed after a restore", s)
	case isJoin && answer.Time == s.joinTime:
		isRevoked := slices.ContainsFunc(r.requests, func(removal *record.Event) bool {
			return removal.Call.Operation == "remove" && removal.Identity == s.identity && isStored(removal.Call) &&
				removal.Call.Status != 404 && request.TokenTime < removal.Call.StartTime && removal.Time < s.startTime
		})
		isVoid := slices.ContainsFunc(r.faults, func(event *record.Event) bool {
			return event.Fault.Loss != "" && request.TokenTime < event.Fault.StartTime && event.Fault.LossTime < s.startTime
		})
		r.expect(TokenValidity, answer.Time, !isRevoked && !isVoid,
			"%s joined with a token of %s, revoked: %t, from before a loss: %t",
			s, formatTime(request.TokenTime), isRevoked, isVoid)
	}
}

func (r *room) hasRestoreBetween(startTime, endTime time.Duration) bool {
	return slices.ContainsFunc(r.faults, func(event *record.Event) bool {
		return event.Fault.Loss == record.LossSinceBackup && startTime < event.Fault.LossTime && event.Fault.LossTime < endTime
	})
}

// checkGenerations: outside of the faults that lose the store, reads and joins name the same generation exactly if
// no such fault lies between them.
func (c *checker) checkGenerations(events []*record.Event) {
	generations, lossCounts := map[int]string{}, map[string]int{}
	startTimes := map[string]time.Duration{}
	for _, event := range events {
		var generation string
		var startTime time.Duration
		switch {
		case getRead(event) != nil:
			generation, startTime = getRead(event).Generation, event.Call.StartTime
		case event.Sent != nil && event.Sent.Join != nil && event.Sent.Join.Attempt == 1:
			startTimes[event.Session] = event.Time
			continue
		case getJoined(event) != nil && startTimes[event.Session] != 0:
			generation, startTime = getJoined(event).Generation, startTimes[event.Session]
			delete(startTimes, event.Session)
		default:
			continue
		}
		if c.hasLossBetween(startTime, event.Time) {
			continue
		}
		lossCount := c.countLosses(event.Time)
		if _, isKnown := lossCounts[generation]; !isKnown && generations[lossCount] == "" {
			generations[lossCount], lossCounts[generation] = generation, lossCount
		}
		(&room{checker: c, name: event.Room}).expect(Generations, event.Time, generation != "" && generations[lossCount] == generation,
			"the generation is %q after %d losses; the generations by loss count are %v", generation, lossCount, generations)
	}
}
