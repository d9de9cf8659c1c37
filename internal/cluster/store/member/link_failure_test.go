package member

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// filteredTransport refuses the requests to the state ports in blockedHosts.
type filteredTransport struct {
	http.RoundTripper
	blockedHosts sync.Map
}

func (f *filteredTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if _, isBlocked := f.blockedHosts.Load(request.URL.Host); isBlocked {
		return nil, syscall.ECONNREFUSED
	}
	return f.RoundTripper.RoundTrip(request)
}

func newFilteredMembers(t *testing.T) []*Member {
	t.Helper()
	members := newThreeMembers(t)
	for _, member := range members {
		member.client.Transport = &filteredTransport{RoundTripper: member.client.Transport}
	}
	return members
}

// blockPolls affects both directions, but not Raft's connections.
func blockPolls(left, right *Member) {
	for source, destination := range map[*Member]*Member{left: right, right: left} {
		source.client.Transport.(*filteredTransport).blockedHosts.Store(offsetPort(destination.config.Address, statePortOffset), true)
	}
}

// startMembers returns the function that stops each member.
func startMembers(t *testing.T, members []*Member) map[*Member]func() {
	t.Helper()
	stopFunctions := map[*Member]func(){}
	for _, member := range members {
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- member.Run(ctx) }()
		stopFunctions[member] = sync.OnceFunc(func() {
			cancel()
			if err := <-result; err != nil {
				t.Error(err)
			}
		})
		t.Cleanup(stopFunctions[member])
	}
	return stopFunctions
}

// waitForVoters waits until voters are ready and the only ones, and returns them, leader first.
func waitForVoters(t *testing.T, voters []*Member) []*Member {
	t.Helper()
	leaderIndex := -1
	waitUntil(t, "the running members to be ready, and the only voters", func() bool {
		leaderIndex = slices.IndexFunc(voters, func(voter *Member) bool { return voter.GetStatus().IsLeader })
		return leaderIndex >= 0 && !slices.ContainsFunc(voters, func(voter *Member) bool {
			status := voter.GetStatus()
			return !status.IsReady || status.VoterCount != len(voters)
		})
	})
	return slices.Concat(voters[leaderIndex:], voters[:leaderIndex])
}

func TestMemberThatOnlyTheLeaderCannotReachKeepsItsVote(t *testing.T) {
	t.Parallel()
	members := newFilteredMembers(t)
	stopFunctions := startMembers(t, members)
	members = waitForVoters(t, members)
	listMemberIDs := func() (memberIDs []uint64) {
		for _, member := range members {
			memberIDs = append(memberIDs, member.getState().MemberID)
		}
		return memberIDs
	}
	expectedIDs := listMemberIDs()
	// The refusal also starts an election, so either of the two may be the leader afterwards.
	blockPolls(members[0], members[2])
	time.Sleep(3 * refusalTimeout)
	if memberIDs := listMemberIDs(); !slices.Equal(memberIDs, expectedIDs) {
		t.Fatalf("the members have the IDs %v, expected %v", memberIDs, expectedIDs)
	}
	stopFunctions[members[0]]()
	waitForVoters(t, members[1:])
}

// recovery.NewPlan selects the first member for empty disks.
func TestMemberThatReachesAllOthersLeadsTheRecovery(t *testing.T) {
	t.Parallel()
	members := newFilteredMembers(t)
	blockPolls(members[0], members[2])
	startMembers(t, members)
	waitForVoters(t, members)
}

// The third member publishes the state of one that has not learnt of its removal.
func TestSurvivorRecoversBesideARemovedMemberThatStillRuns(t *testing.T) {
	t.Parallel()
	members := newThreeMembers(t)
	stopFunctions := startMembers(t, members)
	members = waitForVoters(t, members)
	restarted, survivor, removed := members[0], members[1], members[2]
	staleState := removed.getState()
	stopFunctions[removed]()
	waitForVoters(t, members[:2])
	removed.publishState(staleState, Status{})
	stopServing, err := removed.serveState()
	requireNoError(t, err)
	t.Cleanup(stopServing)
	stopFunctions[restarted]()
	restarted = New(restarted.config)
	startMembers(t, []*Member{restarted})
	waitForVoters(t, []*Member{restarted, survivor})
}
