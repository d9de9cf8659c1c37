package scenario

import (
	"slices"
	"time"
)

var (
	actions = []Action{
		ActionKill, ActionCrash, ActionPause, ActionIsolate, ActionIsolateInbound, ActionIsolatePeers, ActionIsolateClients,
		ActionIsolateClientsOutbound, ActionPartition, ActionThrottle, ActionPacketLoss, ActionRateLimit, ActionDrain,
		ActionWipe, ActionRollback, ActionRebind,
	}
	fixedTargets = []Target{
		TargetBusiestSFU, TargetRandomSFU, TargetStandbyOfBusiest, TargetRandomGateway, TargetBusiestGateway,
		TargetStoreLeader, TargetRandomStore, TargetAllStores, TargetRandomZone, TargetRandomClient,
	}
)

func (s *Scenario) readFault(v value) Fault {
	fault := Fault{Count: 1}
	present := v.readFields(fields{
		"at":     assign(&fault.At, readDuration),
		"action": assign(&fault.Action, newEnumReader(actions...)),
		"target": assign(&fault.Target, s.readTarget),
		"count":  assign(&fault.Count, newIntegerReader(1, MaxParticipants)),
		"recover_after": func(v value) {
			if readToken(v) != "none" {
				// An explicit 0s is an immediate recovery, unlike the zero RecoverAfter.
				fault.RecoverAfter = max(readDuration(v), time.Millisecond)
			}
		},
		"every": assign(&fault.Every, readDuration),
		"share": assign(&fault.Share, readShare),
		"rate":  assign(&fault.Rate, readRate),
	}, "at", "action", "target")
	checkParameter := func(key string, action Action, isZero bool) {
		switch parameter, isSet := present[key]; {
		case fault.Action == action && !isSet:
			v.newChild(v.node, "."+key).fail("action %s requires this key", action)
		case fault.Action == action && isZero:
			parameter.fail("expected more than 0, got %q", parameter.node.Value)
		case fault.Action != action && isSet:
			parameter.fail("applies only to the action %s, got %q", action, fault.Action)
		}
	}
	checkParameter("share", ActionPacketLoss, fault.Share == 0)
	checkParameter("rate", ActionRateLimit, fault.Rate == 0)
	isClient := fault.Target == TargetRandomClient
	_, isRegion := fault.Target.GetRegion()
	switch {
	case fault.Every > 0 && fault.Every < minPeriod:
		present["every"].fail("expected at least %s", minPeriod)
	case isRegion && fault.Count > 1:
		present["count"].fail("target %s is one region, got a count of %d; add a fault for each region",
			fault.Target, fault.Count)
	case isClient && fault.Action != ActionIsolate && fault.Action != ActionRebind:
		v.fail("target %s supports the actions %s and %s, got %q",
			TargetRandomClient, ActionIsolate, ActionRebind, fault.Action)
	case !isClient && fault.Action == ActionRebind:
		v.fail("action %s needs the target %s, got %q", ActionRebind, TargetRandomClient, fault.Target)
	}
	return fault
}

func (s *Scenario) readTarget(v value) Target {
	target := Target(readToken(v))
	if name, isRegion := target.GetRegion(); isRegion {
		s.Cluster.findRegion(v, name)
	} else if !slices.Contains(fixedTargets, target) {
		v.fail("expected one of %v or %sNAME, got %q", fixedTargets, regionTargetPrefix, v.node.Value)
	}
	return target
}
