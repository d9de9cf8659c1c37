package role

import (
	"context"
	"os"

	"github.com/curvato/steadycall/internal/cluster/store/member"
	"github.com/curvato/steadycall/internal/ops/monitoring"
)

// RunStore runs the store role until ctx ends.
func RunStore(ctx context.Context, process *Process) error {
	// etcd's Raft transport takes a proxy from the environment, and has no option against it.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return err
	}
	settings := &process.Config.Store
	storeMember := member.New(member.Config{
		Endpoints:     settings.Endpoints,
		Address:       settings.Advertise,
		ListenAddress: settings.Listen,
		DataDirectory: settings.DataDirectory,
		Identity:      process.Identity,
		Logger:        process.Logger,
	})
	monitor, err := process.ServeMonitoring(settings.MonitoringListen, func(context.Context) (monitoring.Status, error) {
		status := storeMember.GetStatus()
		return monitoring.Status{Address: settings.Advertise, IsReady: status.IsReady, Store: &status}, storeMember.CheckHealth()
	})
	if err != nil {
		return err
	}
	defer monitor.Close()
	process.Logger.Info("store member started", "listen", settings.Listen, "address", settings.Advertise)
	return storeMember.Run(ctx)
}
