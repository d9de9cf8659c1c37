package member

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestOnlyUninterruptedRefusalsShortenTheTimeoutOfAnAbsence(t *testing.T) {
	startTime := time.Unix(1000, 0)
	for _, test := range []struct {
		name      string
		isRefused func(elapsed time.Duration) bool
		expected  time.Duration
	}{
		{"refusal", func(time.Duration) bool { return true }, refusalTimeout},
		{"silence", func(time.Duration) bool { return false }, silenceTimeout},
		{"single refusals", func(elapsed time.Duration) bool { return elapsed%time.Second == 0 }, silenceTimeout},
	} {
		var period absence
		var elapsed time.Duration
		for ; !period.hasTimedOut(startTime.Add(elapsed)); elapsed += pollInterval {
			period = period.addPoll(startTime.Add(elapsed), test.isRefused(elapsed))
		}
		if elapsed != test.expected {
			t.Errorf("%s: the timeout came after %s, expected %s", test.name, elapsed, test.expected)
		}
	}
}

func TestSurvivorNeedsTheOtherVoterAndNoOtherRecovery(t *testing.T) {
	member := &Member{config: Config{Endpoints: []string{"a", "b", "c"}, Address: "a"}}
	waiting := &waiter{member: member}
	member.survivorProof.Store(&survivorProof{otherAddress: "b"})
	if _, err := waiting.planRecovery(t.Context(), []peerState{{Address: "a", WaitID: "1"}, {Address: "c", WaitID: "3"}}); !errors.Is(err, errAbsentMembers) {
		t.Errorf("planRecovery without the other voter: error %v, expected errAbsentMembers", err)
	}
	member.serveDisk(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, diskPath, nil))
	if _, err := waiting.planRecovery(t.Context(), []peerState{{Address: "a", WaitID: "1"}, {Address: "b", WaitID: "2"}}); !errors.Is(err, errAbsentMembers) {
		t.Errorf("planRecovery after a request for the disk: error %v, expected errAbsentMembers", err)
	}
}
