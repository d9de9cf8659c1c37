package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestAudienceOperation(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom("hall", 1)
	viewer := c.NewClient("hall")
	viewer.Claims.IsAudience, viewer.Claims.Rights.CanPublish, viewer.Claims.Name = true, false, "Grace"
	c.WaitUntil(5*time.Second, "the join is confirmed", viewer.Start().IsConfirmed)
	for _, test := range []struct {
		values        []string
		expectedCount int
		expectedCode  protocol.ErrorCode
	}{
		{[]string{"hall", "", "", ""}, 1, ""},
		{[]string{"hall", "RAC", "false", "1"}, 1, ""},
		{[]string{"hall", "", "true", ""}, 0, ""},
		{[]string{"hall", "", "", "2"}, 0, ""},
		{[]string{"other", "", "", ""}, 0, protocol.ErrorNotFound},
		{[]string{"hall", "", "yes", ""}, 0, protocol.ErrorBadRequest},
		{[]string{"hall", "", "", "-1"}, 0, protocol.ErrorBadRequest},
		{[]string{"hall", strings.Repeat("a", protocol.MaxNameBytes+1), "", ""}, 0, protocol.ErrorTooLarge},
	} {
		var page protocol.AudiencePage
		code := protocol.ErrorUnavailable
		c.Gateways[0].Run(func() {
			listAudience(c.Gateways[0].Gateway, test.values, func(body any, err *protocol.Error) {
				if page, _ = body.(protocol.AudiencePage); err != nil {
					code = err.Code
				} else {
					code = ""
				}
			})
		})
		if c.Loop.RunFor(time.Second); code != test.expectedCode || len(page.Members) != test.expectedCount {
			t.Errorf("%q gives %+v and code %q, expected %d members and %q", test.values, page, code, test.expectedCount, test.expectedCode)
		}
	}
}
