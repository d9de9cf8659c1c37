// Command control measures the latency of joins, chat, mutes and removals on a local cluster of real processes.
// Run it in the repository's root: go run ./bench/control. It needs Linux. -h lists the options.
//
// The load is open-loop, and each latency counts from the scheduled time. The members have no media. Chat runs through
// all phases: a surge of joins during which a gateway is killed, and then mutes and removals before, during and a minute
// after a node's failure. A missing delivery, a dataGap, a lost member or an answer of 202 fails the run.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
)

type options struct {
	joinCount, messageRate              int
	gatewayCount, nodeCount, shardCount int
	storeCores                          string
	downDuration                        time.Duration
	isNodePaused                        bool
	logDirectory                        string
}

func main() {
	var o options
	flag.IntVar(&o.joinCount, "joins", 20_000, "Joins in the surge of 10 s.")
	flag.IntVar(&o.messageRate, "messages", 1200, "Chat messages a second, each in a room of its own.")
	flag.IntVar(&o.gatewayCount, "gateways", 6, "Gateways, of which one crashes during the surge.")
	flag.IntVar(&o.nodeCount, "nodes", 9, "Forwarding nodes, in three zones.")
	flag.IntVar(&o.shardCount, "shards", 6, "Generator processes.")
	flag.StringVar(&o.storeCores, "store-cores", "", `The cores of each store member, such as "0-1 2-3 4-5".`)
	flag.DurationVar(&o.downDuration, "down", time.Minute, "How long a node is down before the last phase.")
	flag.BoolVar(&o.isNodePaused, "pause-node", false, "Stop that node with SIGSTOP in place of SIGKILL.")
	flag.StringVar(&o.logDirectory, "log-directory", "", "Keep the servers' logs here.")
	isShard := flag.Bool("shard", false, "Run as a generator, with its plan on standard input.")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	var err error
	if *isShard {
		err = runShard(ctx)
	} else {
		err = runBenchmark(ctx, o)
	}
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o options) error {
	minJoinCount := roomSize * len(requestPhases) * requestCount
	if o.joinCount < minJoinCount || o.messageRate < 1 || o.shardCount < 1 || o.gatewayCount < 2 || o.nodeCount < 3 ||
		o.downDuration < phaseDuration {
		return fmt.Errorf("expected at least %d joins, 1 message, 1 shard, 2 gateways, 3 nodes and a -down of %s",
			minJoinCount, phaseDuration)
	}
	directory, err := os.MkdirTemp("", "steadycall-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executable := filepath.Join(directory, "steadycall")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", executable, "./cmd/steadycall").CombinedOutput(); err != nil {
		return fmt.Errorf("build the server: %w: %s", err, output)
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Executable: executable, StoreCount: 3, GatewayCount: o.gatewayCount, SFUCount: o.nodeCount, ZoneCount: 3,
		WorkerCount: 1, NodeMaxParticipants: 1_000_000, StoreCores: strings.Fields(o.storeCores), LogDirectory: o.logDirectory,
	})
	if err != nil {
		return err
	}
	defer cluster.Close()

	p := newPlan(o, cluster)
	duration := time.Until(p.getTime(p.getEndOffset())).Round(time.Second)
	fmt.Printf("%d joins beside %d messages a second; the run takes %s\n", o.joinCount, o.messageRate, duration)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shardResults := make(chan shardResult, o.shardCount)
	for p.ShardIndex = range o.shardCount {
		go func(shardPlan plan) { shardResults <- startShard(ctx, shardPlan) }(p)
	}
	total := newResults()
	err = applyFaults(ctx, o, &p, cluster, total)
	for range o.shardCount {
		if err != nil {
			cancel()
		}
		result := <-shardResults
		total.addResults(result.results)
		err = errors.Join(err, result.err)
	}
	if err != nil {
		return err
	}
	printTimeline(&p, "chat", total.MaxChatLatencies)
	printTimeline(&p, "mute or removal", total.MaxRequestLatencies)
	return total.printVerdict(&p)
}

type shardResult struct {
	results results
	err     error
}

// startShard uses a process, because the sockets of all members exceed a common limit on open files.
func startShard(ctx context.Context, p plan) (result shardResult) {
	input, err := json.Marshal(p)
	self, selfErr := os.Executable()
	if result.err = errors.Join(err, selfErr); result.err != nil {
		return result
	}
	command := exec.CommandContext(ctx, self, "-shard")
	command.Stdin, command.Stderr = strings.NewReader(string(input)), os.Stderr
	output, err := command.Output()
	if result.err = err; err == nil {
		result.err = json.Unmarshal(output, &result.results)
	}
	return result
}

// applyFaults follows the plan's timeline, and makes the requests of the server API.
func applyFaults(ctx context.Context, o options, p *plan, cluster *devcluster.Cluster, total *results) error {
	gateway, node := cluster.GetProcesses(config.RoleGateway)[0], cluster.GetProcesses(config.RoleSFU)[0]
	for _, step := range []struct {
		offset time.Duration
		apply  func() error
	}{
		{surgeOffset + phaseDuration/2, func() error { gateway.Kill(); return nil }},
		{surgeOffset + phaseDuration, gateway.Restart},
		{healthyOffset, func() error { return measureRequests(ctx, p, cluster, healthyPhase, total) }},
		{nodeFaultOffset, func() error {
			if o.isNodePaused {
				node.Pause()
			} else {
				node.Kill()
			}
			return measureRequests(ctx, p, cluster, failoverPhase, total)
		}},
		{nodeFaultOffset + p.DownDuration, func() error { return measureRequests(ctx, p, cluster, nodeDownPhase, total) }},
	} {
		if err := sleepUntil(ctx, p.getTime(step.offset)); err != nil {
			return err
		}
		if err := step.apply(); err != nil {
			return err
		}
	}
	return nil
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(deadline)):
		return nil
	}
}
