package checker

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// maxWebhookDelay is how long the events of an ended room can wait for a node, and so be lost with the store.
const maxWebhookDelay = 2 * time.Minute

var changeKinds = map[string]string{
	"member-joined": "join", "member-updated": "update", "member-left": "leave", "room-updated": "update",
}

// getPostedChange omits the member of a change of the room's state, as its webhook does.
func getPostedChange(change record.Change) record.Change {
	if change.Room.Version != 0 {
		change.Member = record.Member{}
	}
	return change
}

// checkWebhooks: each change is posted at least once, signed, and always with the same ID, which nothing else has.
// Events may be lost with the store.
func (r *room) checkWebhooks(histories []*history) {
	bodies, ids, isPosted := map[string]record.WebhookBody{}, map[record.WebhookBody]string{}, map[record.Change]bool{}
	for _, event := range r.events {
		if event.Webhook == nil {
			continue
		}
		id, body := event.Webhook.ID, event.Webhook.Body
		// A repeat after a loss may name the later generation.
		body.Generation = ""
		if _, isKnown := bodies[id]; !isKnown && ids[body] == "" {
			bodies[id], ids[body] = body, id
		}
		r.expect(WebhookIntegrity, event.Time, event.Webhook.IsAuthentic && bodies[id] == body && ids[body] == id,
			"%+v is not authentic, or conflicts with %+v or the ID %q", event.Webhook, bodies[id], ids[body])
		change := record.Change{
			Version: body.RosterVersion, Kind: changeKinds[body.Kind], Reason: body.Reason, Member: body.Member,
			Room: body.RoomState,
		}
		isPosted[change] = true
		var observed []record.Change
		for _, h := range histories {
			// No event outlasts a loss of everything, and versions can repeat after it.
			isLater := slices.ContainsFunc(r.faults, func(fault *record.Event) bool {
				return fault.Fault.Loss == record.LossOfEverything && h.endTime <= fault.Fault.LossTime && fault.Fault.LossTime < event.Time
			})
			if known, isKnown := h.changes[body.RosterVersion]; isKnown && h.startTime < event.Time && !isLater {
				observed = append(observed, getPostedChange(known.Change))
			}
		}
		// Nobody else may have seen a change just before a loss, or one of a room without clients.
		if len(observed) > 0 {
			r.expect(WebhookIntegrity, event.Time, slices.ContainsFunc(observed, func(known record.Change) bool {
				return known == change || body.Kind == "room-started" && known.Kind == "join" ||
					body.Kind == "room-ended" && known.Kind == "leave"
			}), "%+v is none of %+v", body, observed)
		}
	}
	for _, h := range histories {
		for _, change := range h.changes {
			mayBeLost := r.hasLossBetween(change.time, change.time+maxWebhookDelay)
			wasPosted := isPosted[getPostedChange(change.Change)]
			r.expect(WebhookDelivery, change.time, wasPosted || mayBeLost, "%+v was not posted", change.Change)
			if !wasPosted {
				r.report.EventCounts["missing webhooks after "+r.getFaultName(change.time)]++
			}
		}
	}
}
