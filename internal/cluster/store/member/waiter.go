package member

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	randv2 "math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

const (
	// waitLogInterval spaces the log lines that say why the member waits.
	waitLogInterval = 5 * time.Second
	// diskCheckInterval is how soon a member notices that its disk has become full, or writable again.
	diskCheckInterval = time.Second
	// retryInterval follows a failed start. It is long enough for another member to recover the store instead.
	retryInterval = 5 * time.Second
	// discoveryTimeout is how long a plan's leader has to reach every member, before another that does replaces it.
	// With a shorter one, two members would often begin a recovery together, and both would have to retry.
	discoveryTimeout        = 2 * time.Second
	discoveryRoundTripCount = 8
)

// waiter is one period in which the member does not run etcd.
type waiter struct {
	member *Member
	disk   recovery.Disk
	// waitID is empty while the member starts etcd.
	waitID string
	// The times are those at which each action is next due.
	diskCheckTime, recoveryTime, startTime time.Time
	// recoveryErr is why the recovery before recoveryTime failed.
	recoveryErr error
	// startErr is why the start of etcd before startTime failed. Unlike recoveryErr, it does not depend on the others' disks.
	startErr error
	// databaseBytes is the size of the leader's database, which a learner copies.
	databaseBytes int64
	// hasUnreachablePeer is the result of the latest poll.
	hasUnreachablePeer bool
	// disks are those of the members when they had diskStates, and were read at disksTime.
	disks      []recovery.Disk
	diskStates []peerState
	disksTime  time.Time
	reason     string
}

// waitUntilStarted returns a running instance. It returns none if ctx ends, or with an error in store.listen.
func (w *waiter) waitUntilStarted(ctx context.Context) (*instance, error) {
	logTime, serveTime, isServing := time.Now().Add(waitLogInterval), time.Now().Add(waitServerDelay), false
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
		if time.Now().After(w.diskCheckTime) {
			databaseBytes := w.databaseBytes
			w.setWriteError(w.member.disk.runWrite(readinessTimeout, func() error { return w.member.disk.checkWritable(databaseBytes) }), diskCheckInterval)
		}
		w.publishState()
		running, err := w.tryStart(ctx)
		if err == nil || isListenError(err) {
			return running, err
		}
		w.reason = err.Error()
		if !isServing && time.Now().After(serveTime) {
			isServing = true
			defer w.member.serveWait()()
		}
		if time.Now().After(logTime) {
			w.member.config.Logger.Warn("store member is waiting", "reason", w.reason)
			logTime = time.Now().Add(waitLogInterval)
		}
	}
	return nil, nil
}

func isListenError(err error) bool {
	networkErr, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && networkErr.Op == "listen" || errors.Is(err, errListenAddress)
}

// setWriteError ends the WaitID if the disk's condition changes, since the others' plans depend on it.
func (w *waiter) setWriteError(err error, checkDelay time.Duration) {
	if (err != nil) != (w.disk.WriteError != "") {
		w.waitID = ""
		if err == nil {
			// An abandoned write may have changed the logs.
			w.disk = w.member.readDisk()
		}
	}
	w.disk.WriteError, w.diskCheckTime = "", time.Now().Add(checkDelay)
	if err != nil {
		w.disk.WriteError = err.Error()
	}
}

func (w *waiter) publishState() {
	if w.waitID == "" {
		w.waitID = rand.Text()
	}
	state := peerState{WaitID: w.waitID, IsUnwritable: w.disk.WriteError != "", HasUnreachablePeer: w.hasUnreachablePeer, disk: new(w.disk)}
	if err := cmp.Or(w.recoveryErr, w.startErr); err != nil {
		state.RecoveryError = err.Error()
	}
	w.member.publishState(state, Status{WaitReason: w.reason})
}

// stopWaiting tells the others that this member is starting etcd.
func (w *waiter) stopWaiting() {
	w.waitID = ""
	w.member.publishState(peerState{}, Status{WaitReason: w.reason})
}

// tryStart starts etcd if that is safe. Otherwise its error says why not.
func (w *waiter) tryStart(ctx context.Context) (*instance, error) {
	states, pollErr := w.member.pollStates(ctx)
	w.databaseBytes, w.hasUnreachablePeer = 0, pollErr != nil
	if index := slices.IndexFunc(states, func(state peerState) bool { return state.IsLeader }); index >= 0 {
		w.databaseBytes = states[index].DatabaseBytes
	}
	if w.disk.WriteError != "" {
		return nil, errors.New(w.disk.WriteError)
	}
	for _, state := range states {
		if state.Admission.WaitID == w.waitID {
			w.stopWaiting()
			w.member.config.Logger.Info("joining the store as a learner")
			return w.runStart(func() (*instance, error) {
				if err := w.member.disk.checkWritable(state.DatabaseBytes); err != nil {
					return nil, err
				}
				return w.member.startLearner(state.Admission, collectClocks(states))
			})
		}
	}
	states = w.omitRemovedMember(states)
	plan, err := w.planRecovery(ctx, states)
	switch {
	case errors.Is(err, errAbsentMembers):
		w.recoveryErr = nil
		return nil, errors.Join(err, pollErr)
	case err != nil:
		return nil, err
	case plan.LeaderAddress != w.disk.Address:
		return nil, fmt.Errorf("member %s has to recover the store: %s", plan.LeaderAddress, findState(states, plan.LeaderAddress).RecoveryError)
	case w.recoveryErr != nil && time.Now().Before(w.recoveryTime):
		return nil, w.recoveryErr
	case time.Now().Before(w.startTime):
		return nil, w.startErr
	}
	return w.recoverStore(ctx, plan, states)
}

// haveSameWaitIDs ignores the member at ignoredAddress.
func haveSameWaitIDs(left, right []peerState, ignoredAddress string) bool {
	return slices.EqualFunc(left, right, func(before, after peerState) bool {
		return before.WaitID == after.WaitID || before.Address == ignoredAddress
	})
}

func (w *waiter) planRecovery(ctx context.Context, states []peerState) (recovery.Plan, error) {
	switch {
	case slices.ContainsFunc(states, func(state peerState) bool { return state.WaitID == "" }):
		return recovery.Plan{}, errAbsentMembers
	case len(states) < len(w.member.config.Endpoints):
		return w.planSurvivorRecovery(ctx, states)
	}
	if err := w.updateDisks(ctx, states); err != nil {
		return recovery.Plan{}, err
	}
	plan, err := recovery.NewPlan(w.disks)
	// A recovery needs every member's disk. Any writable member may lead it, since recoverStore excludes a second one.
	candidates := slices.DeleteFunc(slices.Clone(w.disks), func(disk recovery.Disk) bool {
		return disk.WriteError != "" || findState(states, disk.Address).HasUnreachablePeer
	})
	if err == nil && len(candidates) > 0 && time.Since(w.disksTime) >= w.member.addRoundTrips(discoveryTimeout, discoveryRoundTripCount) {
		plan.LeaderAddress = recovery.SelectLeader(candidates, plan.LeaderAddress)
	}
	return plan, err
}

func (w *waiter) updateDisks(ctx context.Context, states []peerState) error {
	if haveSameWaitIDs(states, w.diskStates, "") {
		return nil
	}
	disks, err := w.member.fetchDisks(ctx, states)
	if err == nil {
		w.disks, w.diskStates, w.disksTime = disks, states, time.Now()
	}
	return err
}

// recoverStore carries out plan, which was made from states.
func (w *waiter) recoverStore(ctx context.Context, plan recovery.Plan, states []peerState) (*instance, error) {
	// A poll is not atomic, but two equal ones prove an instant at which no member ran.
	// Two members cannot both pass this check, because each stops waiting before it polls.
	w.stopWaiting()
	if laterStates, _ := w.member.pollStates(ctx); !haveSameWaitIDs(states, w.omitRemovedMember(laterStates), w.disk.Address) {
		return nil, errors.New("another member has stopped waiting")
	}
	if len(states) < len(w.member.config.Endpoints) && w.member.survivorProof.Load() == nil {
		return nil, errAbsentMembers
	}
	// The attempt counts as failed from its beginning, since it may end the process.
	if err := w.addFailedRecoveries(1); err != nil {
		return w.finishStart(nil, err)
	}
	content, err := w.member.mergeSources(ctx, plan, states)
	if err != nil {
		// Another member would read the same sources. checkWritable reports a disk on which this fails.
		_ = w.addFailedRecoveries(-1)
		w.recoveryErr, w.recoveryTime = err, time.Now().Add(retryInterval)
		return nil, err
	}
	logger, last := w.member.config.Logger, content.Entries[len(content.Entries)-1]
	logger.Info("continuing from the merged data of the waiting members", "members", len(states), "term", last.Term, "index", last.Index)
	if !plan.IsComplete {
		logger.Error("too few disks have the latest data to prove it complete; writes that only absent disks hold are lost unless a node reports them")
		// A new cluster ID starts a generation.
		content.ClusterID = 0
	}
	if !plan.ExcludesRollback || content.ClusterID == 0 {
		content.ClusterID = store.NewRestartID(cmp.Or(content.ClusterID, randv2.Uint64()), randv2.Uint32())
	}
	if plan.IsFromCopies {
		logger.Warn("the data directories are copies; the store counts as lost unless a running node or gateway has seen its latest revision")
		content.ClusterID = store.NewCopyID(content.ClusterID)
	}
	for _, log := range plan.Superseded {
		logger.Warn("a member's disk holds an earlier history, which is not used", "address", log.Address)
	}
	return w.runStart(func() (*instance, error) { return w.member.startAlone(content, collectClocks(states)) })
}

func (w *waiter) addFailedRecoveries(delta int64) error {
	w.disk.FailedRecoveryCount += delta
	count := w.disk.FailedRecoveryCount
	return w.member.disk.runWrite(readinessTimeout, func() error { return w.member.disk.writeRecoveryCount(count) })
}

// runStart abandons start if the disk hangs for diskHangTimeout; writing a large database can delay the probe beyond readinessTimeout.
// An abandoned instance is never supervised, so it serves no client, admits no member and is not promoted.
func (w *waiter) runStart(start func() (*instance, error)) (*instance, error) {
	var running *instance
	// isSettled is set by the first of two events: start returns, or it is abandoned.
	var isSettled atomic.Bool
	err := w.member.disk.runWrite(diskHangTimeout, func() (err error) {
		if running, err = start(); err == nil && isSettled.Swap(true) {
			running.closeEtcd()
			return w.member.disk.removeGeneration(filepath.Base(running.directory))
		}
		return err
	})
	if !isSettled.Swap(true) {
		return w.finishStart(nil, err)
	}
	return w.finishStart(running, nil)
}

// finishStart takes the result of a start of etcd.
func (w *waiter) finishStart(running *instance, err error) (*instance, error) {
	if err == nil {
		running.earlierLogs = w.disk.Logs
		return running, nil
	}
	w.member.config.Logger.Warn("cannot start the store member", "error", err)
	w.disk = w.member.readDisk()
	w.startErr, w.startTime = err, time.Now().Add(retryInterval)
	if isDiskUnwritable(err) {
		w.setWriteError(err, retryInterval)
	}
	return nil, err
}

func collectClocks(states []peerState) recovery.Clocks {
	clocks := recovery.Clocks{}
	for _, state := range states {
		clocks[state.Address] = state.Clock
	}
	return clocks
}
