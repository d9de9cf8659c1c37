package report

import (
	"slices"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

// addMessageDelays sets each Link's delay of reliable data messages. It leaves out a delivery that overlaps a fault
// or its checker.Aftermath.
func (r *Report) addMessageDelays() {
	senders := map[string]*measurement{}
	for _, m := range r.measurements {
		senders[m.Identity] = m
	}
	allDelays, ownProfileDelays := map[string]samples{}, map[string]samples{}
	for _, receiver := range r.measurements {
		all, ownProfile := allDelays[receiver.Profile], ownProfileDelays[receiver.Profile]
		for _, delivery := range receiver.Record.Deliveries {
			sender := senders[delivery.Sender]
			if sender == nil || int(delivery.Sequence-1) >= len(sender.Record.SentMessages) {
				continue
			}
			sentAt := sender.Record.SentMessages[delivery.Sequence-1].At
			if slices.ContainsFunc(r.run.Faults, func(fault checker.Fault) bool {
				return fault.At <= delivery.At && sentAt-checker.Aftermath < fault.RecoverAt
			}) {
				continue
			}
			if all.addMillis(delivery.At - sentAt); sender.Profile == receiver.Profile {
				ownProfile.addMillis(delivery.At - sentAt)
			}
		}
		allDelays[receiver.Profile], ownProfileDelays[receiver.Profile] = all, ownProfile
	}
	for name, link := range r.Links {
		link.MessageDelayP99Millis, link.MessageDelayP99MillisFromSameLink = allDelays[name].getQuantile(0.99), ownProfileDelays[name].getQuantile(0.99)
	}
}
