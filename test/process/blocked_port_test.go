package process

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
)

// portFilter relays a client's datagrams. Once isBlocking is set, it drops those to the ports that it has already seen.
type portFilter struct {
	// blocksUplink also drops the datagrams from those ports.
	blocksUplink bool
	isBlocking   atomic.Bool
}

// startRelay returns the address that substitutes for nodeAddress.
func (f *portFilter) startRelay(t *testing.T, nodeAddress netip.AddrPort) netip.AddrPort {
	relay, address := listenUDP(t, "127.0.0.1")
	openMapping := func(clientAddress netip.AddrPort) (forwardPacket func(packet []byte)) {
		upstream, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(nodeAddress))
		if err != nil {
			return func([]byte) {}
		}
		context.AfterFunc(t.Context(), func() { _ = upstream.Close() })
		isExempt := f.isBlocking.Load()
		go func() {
			buffer := make([]byte, 2048)
			for size, err := upstream.Read(buffer); err == nil; size, err = upstream.Read(buffer) {
				if isExempt || !f.isBlocking.Load() {
					_, _ = relay.WriteToUDPAddrPort(buffer[:size], clientAddress)
				}
			}
		}()
		return func(packet []byte) {
			if isExempt || !f.blocksUplink || !f.isBlocking.Load() {
				_, _ = upstream.Write(packet)
			}
		}
	}
	go func() {
		mappings, buffer := map[netip.AddrPort]func([]byte){}, make([]byte, 2048)
		for size, source, err := relay.ReadFromUDPAddrPort(buffer); err == nil; size, source, err = relay.ReadFromUDPAddrPort(buffer) {
			if mappings[source] == nil {
				mappings[source] = openMapping(source)
			}
			mappings[source](buffer[:size])
		}
	}()
	return address
}

func TestGoClientLeavesABlockedPort(t *testing.T) {
	const keyframeSize = 1000
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 2})
	filters := map[string]*portFilter{"downlink": {}, "both": {blocksUplink: true}}
	members := []*cameraMember{connectCamera(t, cluster, cluster.GatewayURLs[0], "unfiltered", keyframeSize)}
	for identity, filter := range filters {
		substitutes := map[netip.AddrPort]netip.AddrPort{}
		for _, node := range cluster.GetProcesses(config.RoleSFU) {
			substitutes[node.MediaAddress] = filter.startRelay(t, node.MediaAddress)
		}
		members = append(members, connectCamera(t, cluster, substituteAddresses(t, cluster.GatewayURLs[0], substitutes), identity, keyframeSize))
	}
	subscribeInRing(t, members)
	waitForFrames(t, members, 30)
	for _, filter := range filters {
		filter.isBlocking.Store(true)
	}
	waitForFrames(t, members, 30)
}
