// Package sfu runs the sfu role: one control loop and its media workers.
package sfu

import (
	"context"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/monitoring"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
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
	media, err := listenForMedia(process, candidates, func(event mediaplane.Event) { peer.Runner.Post(func() { node.HandleEvent(event) }) })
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
		return monitoring.Status{Address: settings.ClusterAdvertise, IsReady: status.IsReady, IsStoreReachable: peer.Store.IsConnected(), SFU: &status}, err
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
