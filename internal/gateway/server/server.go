// Package server runs the gateway role: the HTTP and WebSocket driver of the gateway core.
package server

import (
	"context"
	"net/http"
	"path"
	"sync/atomic"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/gateway/assets"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/ops/monitoring"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/internal/transport/tcp"
	"github.com/curvato/steadycall/protocol"
)

// Run runs the gateway role until ctx ends. Its clients then resume at another gateway.
func Run(ctx context.Context, process *role.Process) error {
	settings := &process.Config.Gateway
	maxConnections, maxOpenCount, err := getConnectionLimits(settings.MaxConnections, process.Logger)
	if err != nil {
		return err
	}
	pages, err := assets.NewHandler()
	if err != nil {
		return err
	}
	peer, err := process.OpenPeer(settings.ClusterListen, settings.ClusterAdvertise)
	if err != nil {
		return err
	}
	defer peer.Close()
	core := gateway.New(gateway.Config{
		Loop:              peer.Runner.Loop,
		Network:           peer.Mesh,
		Store:             peer.Store,
		CheckStoreMembers: peer.Store.CheckMembers,
		Random:            peer.Random,
		Logger:            process.Logger,
		Keyring:           process.Keyring,
		MaxConnections:    maxConnections,
		Region:            process.Config.Node.Region,
		ExpectsData:       process.Config.Store.ExpectsData,

		IsStoreWaitingAfterColdStart: peer.Store.IsWaitingAfterColdStart,
	})
	peer.Start(core)
	var hasRefused atomic.Bool
	go watchSaturation(ctx, compressionSlots, func(isSaturated bool) {
		isSaturated = hasRefused.Swap(false) || isSaturated
		peer.Runner.Post(func() { core.SetSaturated(isSaturated) })
	})
	getStatus := func(ctx context.Context) (monitoring.Status, error) {
		status, err := role.CallLoop(ctx, peer.Runner, func(done func(gateway.Status)) { done(core.GetStatus()) })
		return monitoring.Status{Address: settings.ClusterAdvertise, IsReady: status.IsReady, IsStoreReachable: peer.Store.IsConnected(), Gateway: &status}, err
	}

	routes := http.NewServeMux()
	routes.Handle("/", pages)
	routes.Handle("GET "+admin.PagePath, pages)
	// The redirection of http.ServeMux is absolute, and so would leave a proxy's path prefix.
	routes.HandleFunc("GET "+path.Clean(admin.PagePath), func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Location", path.Base(admin.PagePath)+"/")
		writer.WriteHeader(http.StatusTemporaryRedirect)
	})
	routes.Handle(admin.APIPath, admin.NewHandler(ctx, core, peer.Runner, process.Keyring, process.Logger))
	signalling := &signallingHandler{
		ctx:  ctx,
		post: peer.Runner.Post,
		accept: func(socket gateway.Socket, openTime eventloop.Time) connection {
			return core.AcceptAt(socket, openTime)
		},
	}
	routes.Handle("GET "+protocol.SignallingPath, signalling)
	routes.Handle("POST "+protocol.SignallingPath, leaveHandler{post: peer.Runner.Post, handleLeave: core.HandleLeaveRequest})
	monitoring.AddProbes(routes, getStatus)
	pacing := &tcp.Pacing{MaxOpenCount: maxOpenCount, Post: signalling.runAfterBacklog, HandleRefusal: func() { hasRefused.Store(true) }}
	public, err := process.ServeHTTP("gateway.listen", settings.Listen, process.PublicTLS, pacing, routes)
	if err != nil {
		return err
	}
	defer public.Close()
	monitor, err := process.ServeMonitoring(settings.MonitoringListen, getStatus)
	if err != nil {
		return err
	}
	defer monitor.Close()
	process.Logger.Info("gateway started", "listen", settings.Listen, "tls", process.PublicTLS != nil, "address", settings.ClusterAdvertise)
	<-ctx.Done()
	return nil
}
