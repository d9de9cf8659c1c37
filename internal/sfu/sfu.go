// Package sfu runs the sfu role: one control loop and its media workers.
package sfu

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/ops/monitoring"
	"github.com/curvato/steadycall/internal/ops/webhook"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/gctuner"
	"github.com/curvato/steadycall/internal/platform/hugepage"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/mediaserver"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/protocol"
)

// heapBytesPerCore holds the participants that a core can carry. Memory beyond it is only slower.
const heapBytesPerCore = 512 << 20

// collectionPause covers a takeover or a burst of joins. Their sessions grow the heap at once, and the
// collections that this triggers would free little and take half of each core when the workers need it most.
const collectionPause = 4 * time.Second

// CheckSettings reports what Run would refuse besides its listeners.
func CheckSettings(process *role.Process) error {
	_, candidatesErr := listCandidates(&process.Config.SFU)
	_, webhooksErr := startWebhooks(process)
	return errors.Join(candidatesErr, webhooksErr)
}

// Run runs the sfu role. When ctx ends, it moves its calls to other nodes and returns.
func Run(ctx context.Context, process *role.Process) error {
	hugepage.ReserveHeap(min(heapBytesPerCore*uint64(runtime.GOMAXPROCS(0)), hugepage.MaxServerBytes))
	if err := hugepage.CollapseText(); err != nil {
		process.Logger.Debug("the executable stays on small pages, which costs about 1% more CPU", "error", err)
	}
	applyContainerLimits(process)
	settings := &process.Config.SFU
	candidates, err := listCandidates(settings)
	if err != nil {
		return err
	}
	s := &server{process: process, dataKey: datakey.Key{IssueSeconds: process.Identity.GetIssueTime().Unix()}}
	if s.dataKey.Secret, err = process.Identity.DeriveSecret("steadycall data messages"); err != nil {
		return err
	}
	if s.webhooks, err = startWebhooks(process); err != nil {
		return err
	}
	if s.peer, err = process.OpenPeer(settings.ClusterListen, settings.ClusterAdvertise); err != nil {
		return err
	}
	defer s.peer.Close()
	if s.media, err = listenForMedia(process, candidates, s.postWorkerEvent); err != nil {
		return err
	}
	controlConfig := s.buildControlConfig(candidates)
	if controlConfig.SectionSize, err = config.ReadSectionSize(); err != nil {
		return err
	}
	if controlConfig.RelayAddress, err = settings.ParseRelayAddress(); err != nil {
		return err
	}
	s.node = control.New(controlConfig)
	monitor, err := process.ServeMonitoring(settings.MonitoringListen, s.getStatus)
	if err != nil {
		return err
	}
	defer monitor.Close()

	mediaContext, stopMedia := context.WithCancel(context.Background())
	defer stopMedia()
	defer context.AfterFunc(ctx, func() { s.peer.Runner.Post(func() { s.node.PrepareExit(stopMedia) }) })()
	s.peer.Start(s.node)
	process.Logger.Info("forwarding node started", "media", settings.MediaAdvertise, "workers", s.media.GetCount(), "address", settings.ClusterAdvertise)
	s.media.Run(mediaContext)
	return nil
}

// server connects the control loop of a forwarding node to its media workers and its monitoring port.
type server struct {
	process *role.Process
	peer    *role.Peer
	media   *mediaserver.Server
	node    *control.Node
	// webhooks is nil if webhooks are off.
	webhooks *webhook.Sender
	dataKey  datakey.Key
}

func (s *server) buildControlConfig(candidates []mediaplane.Candidate) control.Config {
	settings := s.process.Config
	controlConfig := control.Config{
		Loop:            s.peer.Runner.Loop,
		Network:         s.peer.Mesh,
		Store:           s.peer.Store,
		Workers:         s.media,
		Random:          s.peer.Random,
		Logger:          s.process.Logger,
		Name:            settings.Node.Name,
		Address:         settings.SFU.ClusterAdvertise,
		Zone:            settings.Node.Zone,
		Region:          settings.Node.Region,
		Candidates:      candidates,
		Fingerprint:     s.media.GetFingerprint(),
		MaxParticipants: settings.SFU.MaxParticipants,
		DataRates:       datalog.Rates{EntriesPerSecond: settings.SFU.DataEntriesPerSecond, BytesPerSecond: settings.SFU.DataBytesPerSecond},
		DataKey:         s.dataKey,
		EgressLimit:     bwe.Mbps.Scale(settings.SFU.MaxEgressMbps),
		ExpectsData:     s.process.Config.Store.ExpectsData,
		HandleSurge:     func() { go gctuner.Pause(collectionPause) },
	}
	if s.webhooks != nil {
		controlConfig.PostRoomEvent = s.postRoomEvent
	}
	return controlConfig
}

func (s *server) postRoomEvent(event outbox.Event, done func(isRetryable bool, err error)) {
	go func() {
		isRetryable, err := s.webhooks.PostEvent(event)
		s.peer.Runner.Post(func() { done(isRetryable, err) })
	}()
}

// postWorkerEvent passes an event from a worker's thread to the control loop.
func (s *server) postWorkerEvent(event mediaplane.Event) {
	var options eventloop.PostOptions
	switch event := event.(type) {
	case mediaplane.ProbeReply:
		// Heartbeat replies may be waiting for it.
		options = eventloop.PostOptions{IsUrgent: true, IsDeferred: event.HasLaterReply}
	case mediaplane.ReplicaChanged:
		options.IsDeferred = event.IsRoutine
	case mediaplane.QualitySampled:
		options.IsDeferred = true
	}
	s.peer.Runner.PostWithOptions(func() { s.node.HandleEvent(event) }, options)
}

func (s *server) getStatus(ctx context.Context) (monitoring.Status, error) {
	nodeStatus, err := role.CallLoop(ctx, s.peer.Runner, func(done func(control.Status)) { done(s.node.GetStatus()) })
	status := monitoring.Status{
		Address: s.process.Config.SFU.ClusterAdvertise, IsReady: nodeStatus.IsReady, IsStoreReachable: s.peer.Store.IsConnected(), SFU: &nodeStatus,
		Webhooks: nodeStatus.EventCounters, StoreWriteFailures: s.peer.Store.GetWriteFailures(),
	}
	return status, err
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
	return webhook.NewSender(settings.URL, secret), nil
}
