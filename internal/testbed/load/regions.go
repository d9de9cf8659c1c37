package load

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// regionNetwork is an address range of an existing cluster's servers, which all lie in the region of link.
type regionNetwork struct {
	prefix netip.Prefix
	link   *serverLink
}

// newRemoteNetwork emulates the distance between the clients and the regions of an existing cluster.
// Each of networkTexts is REGION=PREFIX. Without any, the network passes everything.
func newRemoteNetwork(ctx context.Context, cluster *scenario.Cluster, networkTexts, signallingURLs []string) (*serverNetwork, error) {
	if len(networkTexts) == 0 {
		return &serverNetwork{}, nil
	}
	network := &serverNetwork{cluster: cluster, gateways: map[string]*serverLink{}, regionHosts: map[netip.Addr]*serverLink{}}
	for _, text := range networkTexts {
		name, prefixText, _ := strings.Cut(text, "=")
		prefix, err := netip.ParsePrefix(prefixText)
		region := slices.IndexFunc(cluster.Regions, func(region scenario.Region) bool { return region.Name == name })
		if err != nil || region < 0 {
			return nil, fmt.Errorf("--region-networks: expected a region of cluster.regions and a prefix, such as eu=10.2.0.0/16, got %q", text)
		}
		link := &serverLink{process: &devcluster.Process{}, region: region}
		network.regionNetworks = append(network.regionNetworks, regionNetwork{prefix, link})
		if prefix.IsSingleIP() {
			network.regionHosts[prefix.Addr()] = network.findRegionLink(prefix.Addr())
		}
	}
	for _, signallingURL := range signallingURLs {
		parsed, err := url.Parse(strings.Replace(signallingURL, "ws", "http", 1))
		if err != nil {
			return nil, err
		}
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", parsed.Hostname())
		if err != nil {
			return nil, err
		}
		link := network.findRegionLink(addresses[0])
		if link == nil {
			return nil, fmt.Errorf("--region-networks: no prefix contains %s, the address of gateway %s", addresses[0].Unmap(), parsed.Host)
		}
		network.gateways[formatDialAddress(parsed)] = link
		network.gatewayRegions = append(network.gatewayRegions, link.region)
	}
	return network, nil
}

// findRegionLink returns the link of the first of regionNetworks that contains address, or nil.
func (n *serverNetwork) findRegionLink(address netip.Addr) *serverLink {
	if link := n.regionHosts[address.Unmap()]; link != nil {
		return link
	}
	for _, network := range n.regionNetworks {
		if network.prefix.Contains(address.Unmap()) {
			return network.link
		}
	}
	return nil
}

// findNode returns the link of the node at a media address, or nil if its traffic passes unchanged.
// A node outside every region's network fails the run, because its distance is unknown.
func (h *host) findNode(address netip.AddrPort) *serverLink {
	network := h.config.network
	if len(network.regionNetworks) == 0 {
		return network.nodes[address]
	}
	link := network.findRegionLink(address.Addr())
	if link == nil && h.err == nil {
		h.err = fmt.Errorf("--region-networks: no prefix contains the media address %s", address)
	}
	return link
}
