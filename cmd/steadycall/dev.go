package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/recording"
)

// maxDevWorkers keeps the SFUs of a development cluster from each starting a thread for every core.
const maxDevWorkers = 2

// maxDevRoundTrip is the longest round trip between servers that the timeouts allow for.
const maxDevRoundTrip = 250 * time.Millisecond

func newDevCommand() *cobra.Command {
	options := devcluster.Options{WorkerCount: min(runtime.GOMAXPROCS(0), maxDevWorkers)}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine and print a meeting link",
		Long:  "Run a cluster of child processes on loopback, with generated secrets and free ports.\nCtrl-C stops them all and removes their files.",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	flags.IntVar(&options.StoreCount, "stores", 3, "Number of store members.")
	flags.IntVar(&options.GatewayCount, "gateways", 2, "Number of gateways.")
	flags.IntVar(&options.SFUCount, "sfus", 3, "Number of forwarding nodes.")
	flags.TextVar(&options.MediaIP, "media-ip", netip.MustParseAddr("127.0.0.1"), "Local `address` on which the forwarding nodes receive media.")
	flags.StringSliceVar(&options.MediaAdvertise, "media-advertise", nil, "Advertised ip:port of each forwarding node, if a forwarder is in front of it.")
	flags.StringToStringVar(&options.Settings, "set", nil, "Configuration for every process, such as log.level=debug.")
	flags.StringVar(&options.LogDirectory, "log-directory", "", "Directory in which to keep each process's log.")
	regions := flags.StringSlice("regions", nil, "Regions, such as us,eu,in. Each gets two forwarding nodes and a gateway, and five store members span them.")
	roundTrip := flags.Duration("region-rtt", 0, "Round trip that is added between the servers of different regions.")
	recordingDirectory := flags.String("record", "", "Run a recorder, which writes to this `directory` when a host starts a recording.")
	isVerbose := flags.BoolP("verbose", "v", false, "Copy every process's log to standard error.")
	isJSON := flags.Bool("json", false, "Describe the cluster as one line of JSON.")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := applyRegions(command.Flags(), &options, *regions, *roundTrip); err != nil {
			return err
		}
		if min(options.StoreCount, options.GatewayCount, options.SFUCount) < 1 {
			return fmt.Errorf("--stores %d, --gateways %d and --sfus %d must each be at least 1", options.StoreCount, options.GatewayCount, options.SFUCount)
		}
		if *isVerbose {
			options.Log = os.Stderr
		}
		options.HandleExit = func(process *devcluster.Process, cause error) {
			command.PrintErrf("%s has ended (%v); its log is %s\n", process.Name, cause, process.GetLogPath())
		}
		ctx := command.Context()
		// Closing the terminal also removes the files. A handler would override nohup, which ignores the signal.
		if !signal.Ignored(syscall.SIGHUP) {
			var restoreSignal context.CancelFunc
			ctx, restoreSignal = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer restoreSignal()
		}
		cluster, err := devcluster.Start(ctx, options)
		if err != nil {
			return err
		}
		defer cluster.Close()
		description, err := describeCluster(cluster)
		if err != nil {
			return err
		}
		if *isJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(description)
		} else {
			err = description.writeText(command.OutOrStdout())
		}
		if err != nil {
			return err
		}
		if *recordingDirectory != "" {
			return recording.Serve(ctx, recording.Config{
				URLs: cluster.GatewayURLs, OutputDirectory: *recordingDirectory, MaxRoomCount: defaultMaxRecordedRooms, Logger: newRecorderLogger(command),
				GetAdminToken: func() (string, error) { return cluster.AdminToken, nil },
			})
		}
		<-ctx.Done()
		return nil
	}
	return command
}

// applyRegions spreads the processes over regions. The counts that no flag has set follow from their number.
func applyRegions(flags *pflag.FlagSet, options *devcluster.Options, regions []string, roundTrip time.Duration) (err error) {
	if roundTrip < 0 || roundTrip > maxDevRoundTrip || roundTrip > 0 && len(regions) == 0 {
		return fmt.Errorf("--region-rtt is %s, expected 0 to %s, together with --regions", roundTrip, maxDevRoundTrip)
	}
	if len(regions) == 0 {
		return nil
	}
	if options.Locate, err = devcluster.NewRegionLocator(regions); err != nil {
		return fmt.Errorf("--regions: %w", err)
	}
	setDefault := func(flag string, count *int, value int) {
		if !flags.Changed(flag) {
			*count = value
		}
	}
	setDefault("stores", &options.StoreCount, 5)
	setDefault("gateways", &options.GatewayCount, max(2, len(regions)))
	setDefault("sfus", &options.SFUCount, 2*len(regions))
	options.IsPartitionable = roundTrip > 0
	options.GetPath = func(a, b *devcluster.Process) devcluster.Path {
		if a.Region == b.Region {
			return devcluster.Path{}
		}
		return devcluster.Path{RoundTrip: roundTrip}
	}
	return nil
}

type clusterDescription struct {
	JoinURL      string               `json:"joinUrl"`
	GatewayURLs  []string             `json:"gatewayUrls"`
	AdminToken   string               `json:"adminToken"`
	TokenKeyFile string               `json:"tokenKeyFile"`
	Directory    string               `json:"directory"`
	Processes    []processDescription `json:"processes"`
}

type processDescription struct {
	Name         string         `json:"name"`
	Role         config.Role    `json:"role"`
	Zone         string         `json:"zone"`
	Region       string         `json:"region,omitempty"`
	PID          int            `json:"pid"`
	Address      string         `json:"address"`
	StatusURL    string         `json:"statusUrl"`
	LogFile      string         `json:"logFile"`
	URL          string         `json:"url,omitempty"`
	MediaAddress netip.AddrPort `json:"mediaAddress,omitzero"`
}

func describeCluster(cluster *devcluster.Cluster) (*clusterDescription, error) {
	joinURL, err := cluster.ServeJoinLink()
	description := &clusterDescription{
		JoinURL:      joinURL,
		GatewayURLs:  cluster.GatewayURLs,
		AdminToken:   cluster.AdminToken,
		TokenKeyFile: cluster.TokenKeyFile,
		Directory:    cluster.Directory,
	}
	for _, process := range cluster.Processes {
		description.Processes = append(description.Processes, processDescription{
			Name:         process.Name,
			Role:         process.Role,
			Zone:         process.Zone,
			Region:       process.Region,
			PID:          process.GetPID(),
			Address:      process.Address,
			StatusURL:    process.MonitoringURL + "/status",
			LogFile:      process.GetLogPath(),
			URL:          process.URL,
			MediaAddress: process.MediaAddress,
		})
	}
	return description, err
}

func (d *clusterDescription) writeText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Meeting link: %s\nOpen it once for each participant. Add ?host=true for a host, who can record if this command has --record.\n", d.JoinURL)
	fmt.Fprint(table, "Firefox sends no media over loopback: for it, pass --media-ip with this machine's network address.\n\n")
	for _, process := range d.Processes {
		// A node's cluster address is the one by which 'admin rooms' names an owner.
		name := process.Name
		if process.Region != "" {
			name += "\t" + process.Region
		}
		fmt.Fprintf(table, "%s\tpid %d\t%s\t%s\n", name, process.PID, cmp.Or(process.URL, process.Address), process.LogFile)
	}
	fmt.Fprintf(table, "\nStatus page: %sadmin\n\nFor the token, admin and record commands:\n  export STEADYCALL_URL=%s STEADYCALL_SECRETS_TOKEN_KEY_FILES='%s'\n",
		d.JoinURL, d.GatewayURLs[0], strings.ReplaceAll(d.TokenKeyFile, "'", `'\''`))
	fmt.Fprintln(table, "\nPress Ctrl-C to stop every process.")
	return table.Flush()
}
