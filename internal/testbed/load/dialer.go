package load

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/sdk/wsdialer"
)

// gatewayDialer implements harness.DistantDialer.
type gatewayDialer struct {
	wsdialer.Dialer
	// roundTrips is indexed like URLs. It is empty in a cluster without regions.
	roundTrips []time.Duration
}

// newDialer returns the dialer of a host, which tries the gateways of its own region first.
func (h *host) newDialer() *gatewayDialer {
	config, cluster := h.config, &h.config.plan.Scenario.Cluster
	dialer := &gatewayDialer{Dialer: wsdialer.Dialer{
		URLs: config.signallingURLs, FirstIndex: h.member.Index, Post: h.loop.runner.Post,
		HTTPClient: config.network.newHTTPClient(h.member.Region), HandleError: func(err error) { h.loop.dialError = err },
	}}
	if len(cluster.Regions) > 0 {
		dialer.URLs, dialer.FirstIndex, dialer.KeepsOrder, dialer.PrefersNearest = nil, 0, true, true
		for _, index := range cluster.SelectGateways(h.member, config.network.gatewayRegions) {
			path := cluster.GetRegionPath(h.member.Region, config.network.gatewayRegions[index])
			dialer.URLs = append(dialer.URLs, config.signallingURLs[index])
			dialer.roundTrips = append(dialer.roundTrips, path.RoundTrip)
		}
	}
	return dialer
}

func (d *gatewayDialer) GetRoundTrip(attempt uint32) time.Duration {
	if len(d.roundTrips) == 0 {
		return 0
	}
	return d.roundTrips[slices.Index(d.URLs, d.GetURL(attempt))]
}
