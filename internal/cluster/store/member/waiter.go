package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

const (
	// waitLogInterval spaces the log lines that say why the member waits.
	waitLogInterval = 5 * time.Second
	// diskCheckInterval is how soon a member notices that its disk has become full, or writable again.
	diskCheckInterval = time.Second
	// retryInterval follows a recovery that failed on a disk. It is long enough for another member to take over.
	retryInterval = 5 * time.Second
)

// waiter is one period in which the member does not run etcd.
type waiter struct {
	member *Member
	disk   recovery.Disk
	// state is the one that the member has published.
	state peerState
	// The times are those at which each action is next due.
	diskCheckTime, recoveryTime, logTime time.Time
	// recoveryErr is why the recovery before recoveryTime failed.
	recoveryErr error
}

// waitUntilStarted returns a running instance. It returns none if ctx ends, or with an error in store.listen.
func (w *waiter) waitUntilStarted(ctx context.Context) (*instance, error) {
	var status Status
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
		w.updateState()
		w.member.publishState(w.state, status)
		running, err := w.tryStart(ctx)
		listenErr, isNetworkError := errors.AsType[*net.OpError](err)
		if err == nil || isNetworkError && listenErr.Op == "listen" {
			return running, err
		}
		status.WaitReason = err.Error()
		if time.Now().After(w.logTime) {
			w.member.config.Logger.Warn("store member is waiting", "reason", status.WaitReason)
			w.logTime = time.Now().Add(waitLogInterval)
		}
	}
	return nil, nil
}

// updateState takes a new WaitID after a failed start, and whenever the disk's condition has changed.
func (w *waiter) updateState() {
	if time.Now().After(w.diskCheckTime) {
		w.setWriteError(w.member.disk.checkWritable(), diskCheckInterval)
	}
	if w.state.WaitID != "" && w.state.Disk.WriteError == w.disk.WriteError {
		return
	}
	w.state = peerState{
		WaitID: rand.Text(), Disk: new(w.disk), Clock: recovery.ReadHostClock(),
		Position: w.getOwnPlan().History.Position, HasUnreadableLog: w.disk.ReadError != "",
	}
}

func (w *waiter) setWriteError(err error, duration time.Duration) {
	w.disk.WriteError, w.diskCheckTime = "", time.Now().Add(duration)
	if err != nil {
		w.disk.WriteError = err.Error()
	}
}

// tryStart starts etcd if that is safe. Otherwise its error says why not.
func (w *waiter) tryStart(ctx context.Context) (*instance, error) {
	if w.disk.WriteError != "" {
		return nil, fmt.Errorf("cannot write to store.data_directory: %s", w.disk.WriteError)
	}
	states, pollErr := w.member.pollStates(ctx)
	for _, state := range states {
		if state.Admission.WaitID == w.state.WaitID {
			return w.joinStore(state.Admission)
		}
	}
	states = slices.DeleteFunc(states, func(state peerState) bool { return state.WaitID == "" })
	if len(states) < len(w.member.config.Endpoints) {
		return nil, errors.Join(errors.New("it needs a leader, or every member of store.endpoints"), pollErr)
	}
	plan, err := w.planRecovery(states)
	switch {
	case err != nil:
		return nil, err
	case plan.LeaderAddress != w.disk.Address:
		return nil, fmt.Errorf("member %s has to recover the store; see its log", plan.LeaderAddress)
	}
	return w.recoverStore(ctx, plan, states)
}

func (w *waiter) planRecovery(states []peerState) (recovery.Plan, error) {
	var disks []recovery.Disk
	for _, state := range states {
		if state.Disk == nil {
			return w.planAsPreviousRelease(states)
		}
		disks = append(disks, *state.Disk)
	}
	return recovery.NewPlan(disks)
}

// planAsPreviousRelease is for an outage during an upgrade, when all members must
// still choose the same leader: the first one with the highest position.
func (w *waiter) planAsPreviousRelease(states []peerState) (recovery.Plan, error) {
	leader := slices.MaxFunc(states, func(left, right peerState) int { return left.Position.Compare(right.Position) })
	hasUnreadableLog := slices.ContainsFunc(states, func(state peerState) bool { return state.HasUnreadableLog })
	if hasUnreadableLog && leader.Position == (recovery.Position{}) {
		return recovery.Plan{}, recovery.ErrUnreadable
	}
	plan := w.getOwnPlan()
	plan.LeaderAddress = leader.Address
	return plan, nil
}

// getOwnPlan returns a plan that uses only the member's most advanced log.
func (w *waiter) getOwnPlan() recovery.Plan {
	logs := recovery.ListMaximalLogs(w.disk.Logs)
	if len(logs) == 0 {
		return recovery.Plan{}
	}
	return recovery.Plan{History: logs[0].History, Sources: logs[:1]}
}

// stopWaiting tells the others that this member is starting etcd.
func (w *waiter) stopWaiting() {
	w.state = peerState{}
	w.member.publishState(w.state, w.member.GetStatus())
}

// startGeneration calls start once the generations that hold nothing of their own have made room for a new one.
func (w *waiter) startGeneration(start func() (*instance, error)) (running *instance, err error) {
	keptLogs := w.disk.Logs
	// After a read error, an older generation may hold what is damaged in a newer one.
	if w.disk.ReadError == "" {
		keptLogs = recovery.ListMaximalLogs(keptLogs)
	}
	var keptNames []string
	for _, log := range keptLogs {
		keptNames = append(keptNames, log.Name)
	}
	err = w.member.disk.removeGenerationsExcept(keptNames...)
	if err == nil {
		running, err = start()
	}
	if err != nil {
		w.member.config.Logger.Warn("cannot start the store member", "error", err)
		w.disk = w.member.disk.readLogs(w.disk.Address)
	}
	return running, err
}

func (w *waiter) joinStore(admitted admission) (*instance, error) {
	w.stopWaiting()
	w.member.config.Logger.Info("joining the store as a learner")
	return w.startGeneration(func() (*instance, error) { return w.member.startLearner(admitted) })
}

// recoverStore carries out plan, which was made from states.
func (w *waiter) recoverStore(ctx context.Context, plan recovery.Plan, states []peerState) (*instance, error) {
	if time.Now().Before(w.recoveryTime) {
		return nil, w.recoveryErr
	}
	w.stopWaiting()
	if !w.areOthersStillWaiting(ctx, states) {
		return nil, errors.New("another member has stopped waiting")
	}
	content, err := w.member.mergeSources(ctx, plan)
	if errors.Is(err, recovery.ErrUnreadable) || errors.Is(err, recovery.ErrDiverged) {
		w.recoveryErr, w.recoveryTime = err, time.Now().Add(retryInterval)
	}
	if err != nil {
		return nil, err
	}
	w.member.config.Logger.Info("every member is waiting; continuing from their merged data",
		"term", plan.History.Position.Term, "index", plan.History.Position.Index)
	for _, log := range plan.Superseded {
		w.member.config.Logger.Warn("a member's disk holds another history, which the majority's replaces",
			"address", log.Address)
	}
	running, err := w.startGeneration(func() (*instance, error) {
		return w.member.startAlone(newLineage(plan, states), content)
	})
	w.setWriteError(err, retryInterval)
	return running, err
}

// areOthersStillWaiting proves an instant at which no member ran, although a poll is not atomic.
// It also keeps two members from both recovering, because each stops waiting before it asks.
func (w *waiter) areOthersStillWaiting(ctx context.Context, previous []peerState) bool {
	states, _ := w.member.pollStates(ctx)
	return slices.EqualFunc(previous, states, func(before, after peerState) bool {
		return before.WaitID == after.WaitID || before.Address == w.disk.Address
	})
}

func newLineage(plan recovery.Plan, states []peerState) recovery.Lineage {
	clocks := map[string]recovery.HostClock{}
	for _, state := range states {
		if state.Disk == nil {
			return recovery.Lineage{} // The previous release would not pass a lineage on.
		}
		clocks[state.Address] = state.Clock
	}
	return plan.History.NewBranch(rand.Text(), clocks)
}
