// Command livekit drives a running LiveKit server with the scenarios, synthetic
// media, links and metrics of "steadycall load". See README.md.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"

	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/load"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/synthetic"
)

func main() {
	if err := runBenchmark(); err != nil {
		fmt.Fprintln(os.Stderr, "livekit:", err)
		os.Exit(1)
	}
}

func runBenchmark() error {
	options := harness.AddOptions(pflag.CommandLine)
	target := &server{apiKey: os.Getenv("LIVEKIT_API_KEY"), apiSecret: os.Getenv("LIVEKIT_API_SECRET"), roomPrefix: rand.Text()[:8] + "-"}
	pflag.StringVar(&target.url, "url", "", "the server, such as ws://127.0.0.1:7880")
	processID := pflag.Int("server-pid", 0, "process ID of the server, for the cost figures")
	loopCount := pflag.Uint("loops", 0, "number of generator threads (default: by participant count)")
	pflag.Parse()
	if pflag.NArg() != 1 || target.url == "" || target.apiKey == "" || target.apiSecret == "" {
		return errors.New("usage: LIVEKIT_API_KEY=KEY LIVEKIT_API_SECRET=SECRET livekit SCENARIO --url URL [--server-pid PID]")
	}
	plan, err := options.LoadPlan(pflag.Arg(0))
	if err != nil {
		return err
	}
	readUsage, err := openProcess(*processID)
	if err = cmp.Or(err, checkSupported(plan)); err != nil {
		return err
	}
	interruptCtx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	ctx, abort := context.WithCancelCause(interruptCtx)
	defer abort(nil)
	figures, err := load.RunForeign(ctx, plan, load.ForeignOptions{
		LoopCount: *loopCount, ReadUsage: readUsage,
		NewClient: func(member *scenario.Participant, post func(func()), environment sdk.Environment, config sdk.Config) synthetic.Client {
			c := &client{server: target, member: member, post: post, config: config, handleError: abort}
			c.initialize(environment)
			return c
		},
	})
	if err != nil {
		return err
	}
	figures.Driver = "livekit"
	// The usual summary would speak of promises, which LiveKit does not make.
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return errors.Join(options.WriteReport(io.Discard, figures), encoder.Encode(map[string]any{
		"participants": figures.Participants, "video_stall": figures.VideoStall, "audio_loss": figures.AudioLoss,
		"links": figures.Links, "joins": figures.Joins, "cost": figures.Cost, "generator": figures.Generator,
	}))
}

func checkSupported(plan *scenario.Plan) error {
	if len(plan.Faults) > 0 {
		return errors.New("the benchmark injects no server faults; pass --no-faults")
	}
	if slices.ContainsFunc(plan.Rooms, func(room *scenario.Room) bool { return room.Codec != scenario.CodecVP8 || room.IsSignallingOnly }) {
		return errors.New("the benchmark supports only rooms with media and codec vp8")
	}
	return nil
}

// openProcess returns a reader of the process's usage. It reads zeros for ID 0.
func openProcess(id int) (func() (time.Duration, int64), error) {
	if id == 0 {
		return func() (time.Duration, int64) { return 0, 0 }, nil
	}
	process, err := procfs.NewProc(id)
	if err != nil {
		return nil, fmt.Errorf("--server-pid %d: %w", id, err)
	}
	return func() (time.Duration, int64) {
		stat, _ := process.Stat() // A process that has ended reads as zeros, which are not counted.
		return time.Duration(stat.CPUTime() * float64(time.Second)), int64(stat.ResidentMemory())
	}, nil
}
