package monitoring

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/sfu/control"
)

func TestMetricsThatAlertsUse(t *testing.T) {
	load := wire.Load{Capacity: 24, ReservedCount: 4}
	rooms := []control.RoomStatus{{MediaCount: 2, ProtectedCount: 2}, {MediaCount: 1}}
	for _, test := range []struct {
		status        Status
		expectedLines []string
	}{
		{
			Status{SFU: &control.Status{IsReady: true, Load: load, OwnedRooms: rooms}},
			[]string{"sfu_capacity_participants 24", "sfu_free_participants 20", "sfu_media_participants 3", "sfu_protected_participants 2"},
		},
		{Status{SFU: &control.Status{Load: load}}, []string{"sfu_capacity_participants 0", "sfu_free_participants 0"}},
		{Status{SFU: &control.Status{Load: load, IsDraining: true}}, []string{"sfu_capacity_participants 0", "sfu_free_participants 0"}},
		{
			Status{Gateway: &gateway.Status{}, PublicCertificateExpiry: time.Unix(1000, 0)},
			[]string{`gateway_errors_total{code="no-capacity"} 0`, "public_certificate_expiry_timestamp_seconds 1000"},
		},
	} {
		recorder := httptest.NewRecorder()
		handler := newMetricsHandler(config.RoleSFU, func(context.Context) (Status, error) { return test.status, nil })
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		for _, line := range test.expectedLines {
			if !strings.Contains(recorder.Body.String(), "\nsteadycall_"+line+"\n") {
				t.Errorf("expected the line steadycall_%s", line)
			}
		}
	}
}
