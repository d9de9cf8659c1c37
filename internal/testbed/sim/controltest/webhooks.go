package controltest

import "github.com/curvato/steadycall/internal/sfu/outbox"

// postRoomEvent passes event to the cluster's webhook receiver.
func (i *instance) postRoomEvent(event outbox.Event, done func(isRetryable bool, err error)) {
	c := i.process.cluster
	var isRetryable bool
	var err error
	if c.GetWebhookFailure != nil {
		isRetryable, err = c.GetWebhookFailure(event)
	}
	if err == nil {
		c.Events = append(c.Events, event)
	}
	i.loop.RunAfter(2*networkLatency+c.WebhookDelay, func() { done(isRetryable, err) })
}
