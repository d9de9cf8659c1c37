package control_test

import (
	"errors"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestWebhookRetryWaitsForTheRequestedDelay(t *testing.T) {
	t.Parallel()
	for requested, expected := range map[time.Duration]time.Duration{time.Minute: time.Minute, 24 * time.Hour: 5 * time.Minute} {
		c := controltest.New(t, controltest.Options{})
		c.GetWebhookFailure = func(outbox.Event) (bool, error) {
			c.GetWebhookFailure = nil
			return true, &outbox.RetryAfterError{Cause: errors.New("status 429"), Delay: requested}
		}
		c.NewClient(room).Start()
		actual := c.WaitUntil(expected+time.Second, "both events are delivered", func() bool { return len(c.Events) == 2 })
		if actual < expected {
			t.Errorf("Retry-After %s: the retry came after %s, expected %s", requested, actual, expected)
		}
	}
}
