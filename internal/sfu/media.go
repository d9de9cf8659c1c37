package sfu

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/mediaserver"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// listCandidates returns the node's candidates in order of preference: UDP, TCP and then TLS.
func listCandidates(settings *config.SFU) ([]mediaplane.Candidate, error) {
	addresses, err := settings.ParseMediaAddresses()
	if err != nil {
		return nil, err
	}
	protocols := []string{"udp"}
	if settings.IsTCPEnabled {
		protocols = append(protocols, "tcp")
	}
	var candidates []mediaplane.Candidate
	for _, protocol := range protocols {
		for _, address := range addresses {
			candidates = append(candidates, mediaplane.Candidate{Address: address, Protocol: protocol})
		}
	}
	if settings.TLSListen != "" {
		// Browsers ask a relay for an IPv4 address, so its peer has to be one too.
		index := max(0, slices.IndexFunc(addresses, func(address netip.AddrPort) bool { return address.Addr().Is4() }))
		candidates = append(candidates, mediaplane.Candidate{Address: addresses[index], Protocol: "tls", RelayHost: settings.TLSAdvertise})
	}
	if len(candidates) > ice.MaxCandidates {
		return nil, fmt.Errorf("the %d addresses of sfu.media_advertise yield %d candidates, the limit is %d", len(addresses), len(candidates), ice.MaxCandidates)
	}
	return candidates, nil
}

// listenForMedia opens the sockets behind candidates. After an error the process exits, which closes them.
func listenForMedia(process *role.Process, candidates []mediaplane.Candidate, emit func(mediaplane.Event)) (*mediaserver.Server, error) {
	settings := &process.Config.SFU
	resolved, err := net.ResolveUDPAddr("udp", settings.MediaListen)
	if err != nil {
		return nil, fmt.Errorf("sfu.media_listen: %w", err)
	}
	serverConfig := mediaserver.Config{
		UDPAddress:  netip.AddrPortFrom(cmp.Or(resolved.AddrPort().Addr().Unmap(), selectWildcard(candidates)), uint16(resolved.Port)),
		WorkerCount: settings.Workers,
		BufferSize:  settings.UDPBufferBytes,
		Logger:      process.Logger,
		Emit:        emit,
	}
	if settings.IsTCPEnabled {
		if serverConfig.TCPListener, err = net.Listen("tcp", settings.MediaListen); err != nil {
			return nil, fmt.Errorf("sfu.media_listen: %w", err)
		}
	}
	if settings.TLSListen != "" {
		if serverConfig.TLSListener, err = tls.Listen("tcp", settings.TLSListen, process.PublicTLS); err != nil {
			return nil, fmt.Errorf("sfu.tls_listen: %w", err)
		}
		serverConfig.TLSPeerAddress = candidates[len(candidates)-1].Address
	}
	media, err := mediaserver.Listen(serverConfig)
	if err != nil {
		return nil, fmt.Errorf("sfu.media_listen: %w", err)
	}
	return media, nil
}

// selectWildcard returns the dual-stack wildcard only if a candidate needs it, since a host may lack IPv6.
func selectWildcard(candidates []mediaplane.Candidate) netip.Addr {
	if slices.ContainsFunc(candidates, func(candidate mediaplane.Candidate) bool { return candidate.Address.Addr().Is6() }) {
		return netip.IPv6Unspecified()
	}
	return netip.IPv4Unspecified()
}
