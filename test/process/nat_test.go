package process

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
)

func listenUDP(t *testing.T, ip string) (*net.UDPConn, netip.AddrPort) {
	t.Helper()
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip)})
	if err != nil {
		t.Skipf("address %s is unavailable: %v", ip, err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

// portForwarder is a NAT in front of one node, on a path with an MTU of 1,280 bytes and 4% downlink loss.
type portForwarder struct{ forwardedCount, oversizedCount atomic.Int64 }

// start returns the outside address, which is IPv6.
func (f *portForwarder) start(t *testing.T, inside netip.AddrPort) netip.AddrPort {
	const maxDatagramSize, lossInterval = 1280 - 40 - 8, 25
	return startDatagramProxy(t, "::1", inside, maxDatagramSize, func(size int, isDownlink bool) bool {
		if size > maxDatagramSize {
			f.oversizedCount.Add(1)
			return false
		}
		return !isDownlink || f.forwardedCount.Add(1)%lossInterval != 0
	})
}

// startDatagramProxy returns an address on outsideIP that leads to inside, for the datagrams that admit accepts.
// It truncates those to inside to maxUplinkSize.
func startDatagramProxy(t *testing.T, outsideIP string, inside netip.AddrPort, maxUplinkSize int, admit func(size int, isDownlink bool) bool) netip.AddrPort {
	outside, address := listenUDP(t, outsideIP)
	forwardReplies := func(mapping *net.UDPConn, destination netip.AddrPort) {
		buffer := make([]byte, 65536)
		for size, err := mapping.Read(buffer); err == nil; size, err = mapping.Read(buffer) {
			if admit(size, true) {
				_, _ = outside.WriteToUDPAddrPort(buffer[:size], destination)
			}
		}
	}
	go func() {
		mappings, buffer := map[netip.AddrPort]*net.UDPConn{}, make([]byte, maxUplinkSize)
		for {
			size, source, err := outside.ReadFromUDPAddrPort(buffer)
			if err == nil && mappings[source] == nil {
				if mappings[source], err = net.ListenUDP("udp", &net.UDPAddr{IP: inside.Addr().AsSlice()}); err == nil {
					mapping := mappings[source]
					context.AfterFunc(t.Context(), func() { _ = mapping.Close() })
					go forwardReplies(mapping, source)
				}
			}
			if err != nil {
				return
			}
			if admit(size, false) {
				_, _ = mappings[source].WriteToUDPAddrPort(buffer[:size], inside)
			}
		}
	}()
	return address
}

// hideAddresses returns the URL of a proxy for gatewayURL whose clients cannot reach the hidden media addresses.
func hideAddresses(t *testing.T, gatewayURL string, hidden []netip.AddrPort) string {
	substitutes := map[netip.AddrPort]netip.AddrPort{}
	for _, address := range hidden {
		_, substitutes[address] = listenUDP(t, "127.0.0.1")
	}
	return substituteAddresses(t, gatewayURL, substitutes)
}

// substituteAddresses returns the URL of a proxy for gatewayURL that replaces media addresses by their substitutes.
func substituteAddresses(t *testing.T, gatewayURL string, substitutes map[netip.AddrPort]netip.AddrPort) string {
	formatCandidate := func(address netip.AddrPort) string { return fmt.Sprintf("%s %d typ", address.Addr(), address.Port()) }
	var replacements []string
	for address, substitute := range substitutes {
		replacements = append(replacements, formatCandidate(address), formatCandidate(substitute))
	}
	replacer := strings.NewReplacer(replacements...)
	copyMessages := func(destination, source *websocket.Conn) {
		defer destination.CloseNow()
		source.SetReadLimit(-1)
		for {
			kind, message, err := source.Read(t.Context())
			if err != nil || destination.Write(t.Context(), kind, []byte(replacer.Replace(string(message)))) != nil {
				return
			}
		}
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		gateway, _, err := websocket.Dial(t.Context(), gatewayURL+request.URL.Path, nil) //nolint:bodyclose // Dial closes the body.
		if err != nil {
			return
		}
		if member, err := websocket.Accept(writer, request, nil); err == nil {
			go copyMessages(member, gateway)
			copyMessages(gateway, member)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestInsideAndOutsideClientsOfNATSurviveCrashWithinSmallMTU(t *testing.T) {
	const keyframeSize, dataSize = 11_520, 20_000
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 2})
	var forwarder portForwarder
	var inside, outside []netip.AddrPort
	for index, node := range cluster.GetProcesses(config.RoleSFU) {
		inside, outside = append(inside, node.MediaAddress), append(outside, forwarder.start(t, node.MediaAddress))
		node.Configure("sfu.media_advertise", fmt.Sprint(outside[index], ",", inside[index]))
		restartGracefully(t, node)
	}
	members := []*cameraMember{
		connectCamera(t, cluster, hideAddresses(t, cluster.GatewayURLs[0], outside), "inside", keyframeSize),
		connectCamera(t, cluster, hideAddresses(t, cluster.GatewayURLs[0], inside), "outside", keyframeSize),
	}
	subscribeInRing(t, members)
	waitForFrames(t, members, 60)
	owner := findOwner(t, cluster)
	var retransmissionCount uint64
	waitUntil(t, "two protected members", func() bool {
		status, err := owner.GetStatus(t.Context())
		requireNoError(t, err)
		retransmissionCount = status.SFU.Workers[0].Forwarding.Retransmissions
		return status.SFU.OwnedRooms[0].ProtectedCount == len(members)
	})
	owner.Kill()
	waitForFrames(t, members, 60)
	requireNoError(t, members[0].SendData("file", strings.Repeat("x", dataSize)))
	waitUntil(t, "the data message", func() bool { return members[1].dataSize.Load() == dataSize })
	if oversizedCount := forwarder.oversizedCount.Load(); oversizedCount > 0 || retransmissionCount == 0 {
		t.Errorf("%d oversized datagrams and %d retransmissions, expected none and some", oversizedCount, retransmissionCount)
	}
	if rejoinCount := members[0].rejoinCount.Load() + members[1].rejoinCount.Load(); rejoinCount > 0 {
		t.Errorf("%d rejoins, expected none", rejoinCount)
	}
}
