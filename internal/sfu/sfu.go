// Package sfu runs the sfu role: one control loop and its media workers.
package sfu

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/curvato/steadycall/internal/collector"
	"github.com/curvato/steadycall/internal/config"
	"github.com/curvato/steadycall/internal/hugepage"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/monitoring"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/webhook"
	"github.com/curvato/steadycall/protocol"
)

// heapBytesPerCore holds the participants that a core can carry. Memory beyond it is only slower.
const heapBytesPerCore = 512 << 20

// collectionPause covers a takeover or a burst of joins. Their sessions grow the heap at once, and the
// collections that this triggers would free little and take half of each core when the workers need it most.
const collectionPause = 4 * time.Second

// Run runs the sfu role. When ctx ends, it moves its calls to other nodes and returns.
func Run(ctx context.Context, process *role.Process) error {
	hugepage.ReserveHeap(min(heapBytesPerCore*uint64(runtime.GOMAXPROCS(0)), hugepage.MaxServerBytes))
	settings := &process.Config.SFU
	candidates, err := listCandidates(settings)
	if err != nil {
		return err
	}
	webhooks, err := startWebhooks(process)
	if err != nil {
		return err
	}
	var handleRoomEvent func(control.RoomEvent)
	if webhooks != nil {
		defer webhooks.Close()
		handleRoomEvent = webhooks.Send
	}
	peer, err := process.OpenPeer(settings.ClusterListen, settings.ClusterAdvertise)
	if err != nil {
		return err
	}
	defer peer.Close()
	var node *control.Node
	media, err := listenForMedia(process, candidates, func(event mediaplane.Event) {
		post := peer.Runner.Post
		// Heartbeat replies may be waiting for it.
		if _, isProbeReply := event.(mediaplane.ProbeReply); isProbeReply {
			post = peer.Runner.PostUrgent
		}
		post(func() { node.HandleEvent(event) })
	})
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
		HandleSurge:     func() { go collector.Pause(collectionPause) },
		HandleRoomEvent: handleRoomEvent,
	})
	monitor, err := process.ServeMonitoring(settings.MonitoringListen, func(ctx context.Context) (monitoring.Status, error) {
		nodeStatus, err := role.CallLoop(ctx, peer.Runner, func(done func(control.Status)) { done(node.GetStatus()) })
		status := monitoring.Status{Address: settings.ClusterAdvertise, IsReady: nodeStatus.IsReady, IsStoreReachable: peer.Store.IsConnected(), SFU: &nodeStatus}
		if webhooks != nil {
			status.Webhooks = webhooks.GetCounters()
		}
		return status, err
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

// startWebhooks returns nil if webhooks are off.
func startWebhooks(process *role.Process) (*webhook.Sender, error) {
	settings := &process.Config.Webhook
	if settings.URL == "" {
		return nil, nil
	}
	secret, err := config.ReadSecret(settings.SecretFile)
	if err == nil && len(secret) < protocol.MinSecretBytes {
		err = fmt.Errorf("%s has %d bytes, expected at least %d", settings.SecretFile, len(secret), protocol.MinSecretBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("webhook.secret_file: %w", err)
	}
	return webhook.NewSender(settings.URL, secret, process.Logger), nil
}
