// Package sfu runs the sfu role: one control loop and its media workers.
package sfu

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"

	"github.com/curvato/steadycall/internal/config"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/monitoring"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/mediaserver"
)

// Run runs the sfu role. When ctx ends, it moves its calls to other nodes and returns.
func Run(ctx context.Context, process *role.Process) error {
	settings := &process.Config.SFU
	candidates, err := listCandidates(settings)
	if err != nil {
		return err
	}
	peer, err := process.OpenPeer(settings.ClusterListen, settings.ClusterAdvertise)
	if err != nil {
		return err
	}
	defer peer.Close()
	var node *control.Node
	media, err := listenForMedia(process, func(event mediaplane.Event) { peer.Runner.Post(func() { node.HandleEvent(event) }) })
	if err != nil {
		return err
	}
	node = control.New(control.Config{
		Loop:            peer.Runner.Loop,
		Network:         peer.Mesh,
		Store:           peer.Store,
		Workers:         media,
		Random:          peer.Random,
		Logger:          process.Logger,
		Name:            process.Config.Node.Name,
		Address:         settings.ClusterAdvertise,
		Zone:            process.Config.Node.Zone,
		Candidates:      candidates,
		Fingerprint:     media.GetFingerprint(),
		MaxParticipants: settings.MaxParticipants,
		EgressLimit:     bwe.Mbps.Scale(settings.MaxEgressMbps),
	})
	monitor, err := process.ServeMonitoring(settings.MonitoringListen, func(ctx context.Context) (monitoring.Status, error) {
		status, err := role.CallLoop(ctx, peer.Runner, func(done func(control.Status)) { done(node.GetStatus()) })
		return monitoring.Status{Address: settings.ClusterAdvertise, IsReady: status.IsReady, SFU: &status}, err
	})
	if err != nil {
		return err
	}
	defer monitor.Close()

	mediaContext, stopMedia := context.WithCancel(context.Background())
	defer stopMedia()
	defer context.AfterFunc(ctx, func() { peer.Runner.Post(func() { node.Drain(stopMedia) }) })()
	peer.Start(node)
	process.Logger.Info("forwarding node started", "media", settings.MediaAdvertise, "workers", media.GetCount(), "address", settings.ClusterAdvertise)
	media.Run(mediaContext)
	return nil
}

func listenForMedia(process *role.Process, emit func(mediaplane.Event)) (*mediaserver.Server, error) {
	settings := &process.Config.SFU
	address, err := resolveListenAddress("sfu.media_listen", settings.MediaListen)
	if err != nil {
		return nil, err
	}
	media, err := mediaserver.Listen(mediaserver.Config{
		UDPAddress:  address,
		WorkerCount: cmp.Or(settings.Workers, runtime.GOMAXPROCS(0)),
		Logger:      process.Logger,
		Emit:        emit,
	})
	if err != nil {
		return nil, fmt.Errorf("sfu.media_listen: %w", err)
	}
	return media, nil
}

// resolveListenAddress maps an empty host to the wildcard for both IP versions.
func resolveListenAddress(key, address string) (netip.AddrPort, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("%s: %w", key, err)
	}
	return netip.AddrPortFrom(cmp.Or(resolved.AddrPort().Addr().Unmap(), netip.IPv6Unspecified()), uint16(resolved.Port)), nil
}

func listCandidates(settings *config.SFU) ([]mediaplane.Candidate, error) {
	addresses, err := config.ParseMediaAddresses("sfu.media_advertise", settings.MediaAdvertise)
	candidates := make([]mediaplane.Candidate, len(addresses))
	for index, address := range addresses {
		candidates[index] = mediaplane.Candidate{Address: address, Protocol: "udp"}
	}
	return candidates, err
}
