package member

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	defaultQuotaBytes = 8 << 30
	// A member defragments only once 1/defragmentQuotaDivisor of the quota is unused. It
	// does not serve meanwhile, so a lower threshold stalls it more often.
	defragmentQuotaDivisor = 32
	// defragmentRetryInterval follows a failure, which usually is a lack of space for the copy.
	defragmentRetryInterval = time.Minute
	// quotaLogInterval spaces the log lines about a database that is over its quota.
	quotaLogInterval = 30 * time.Second
)

func (i *instance) listSpaceAlarms() []*pb.AlarmMember {
	return slices.DeleteFunc(i.server.Alarms(), func(alarm *pb.AlarmMember) bool { return alarm.Alarm != pb.AlarmType_NOSPACE })
}

// needsDefragmentation is true of a leader only while writes are refused, since it reuses its free pages.
func (i *instance) needsDefragmentation() bool {
	backend := i.server.Backend()
	unusedBytes := backend.Size() - backend.SizeInUse()
	return i.clientServer != nil && time.Now().After(i.defragmentTime) && unusedBytes > i.member.config.QuotaBytes/defragmentQuotaDivisor &&
		(len(i.listSpaceAlarms()) > 0 || unusedBytes > backend.Size()/2 && !i.isLeader())
}

// selectDefragmenter returns the address of the one member that may defragment. That stays currentAddress until it has finished.
func selectDefragmenter(currentAddress string, states []peerState) string {
	if findState(states, currentAddress).NeedsDefragmentation {
		return currentAddress
	}
	if index := slices.IndexFunc(states, func(state peerState) bool { return state.NeedsDefragmentation }); index >= 0 {
		return states[index].Address
	}
	return ""
}

// defragmentIfSelected takes the state of the leader.
func (i *instance) defragmentIfSelected(leader peerState) {
	if leader.DefragmenterAddress != i.member.config.Address || !i.needsDefragmentation() {
		return
	}
	i.member.publishState(i.member.getState(), Status{})
	backend := i.server.Backend()
	i.member.config.Logger.Info("defragmenting the database", "unused_bytes", backend.Size()-backend.SizeInUse())
	if err := i.server.Defragment(); err != nil {
		i.member.config.Logger.Error("cannot defragment the database", "error", err, "retry_in", defragmentRetryInterval)
		i.defragmentTime = time.Now().Add(defragmentRetryInterval)
	}
}

// clearSpaceAlarms lets etcd accept writes again once every database is clearly under the quota. etcd never does that itself.
func (i *instance) clearSpaceAlarms(ctx context.Context, states []peerState) {
	alarms, logger, quotaBytes := i.listSpaceAlarms(), i.member.config.Logger, i.member.config.QuotaBytes
	if len(alarms) == 0 {
		return
	}
	maxBytes := quotaBytes - quotaBytes/defragmentQuotaDivisor/2
	if index := slices.IndexFunc(states, func(state peerState) bool { return state.DatabaseBytes > maxBytes }); index >= 0 {
		if time.Now().After(i.quotaLogTime) {
			logger.Error("the store refuses writes until its database has free space",
				"address", states[index].Address, "database_bytes", states[index].DatabaseBytes, "quota_bytes", quotaBytes)
			i.quotaLogTime = time.Now().Add(quotaLogInterval)
		}
		return
	}
	ctx, cancel := i.newReconfigurationContext(ctx)
	defer cancel()
	request := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarms[0].MemberID, Alarm: pb.AlarmType_NOSPACE}
	if _, err := i.server.Alarm(ctx, request); err == nil && len(alarms) == 1 {
		logger.Info("the database is under its quota; the store accepts writes")
	}
}
