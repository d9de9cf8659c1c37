// Command generation measures how long joins wait after the loss of every store disk, on a local cluster of real
// processes. Run it in the repository's root: go run ./bench/generation. It needs Linux.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/sdk/wsdialer"
	"github.com/curvato/steadycall/protocol"
)

const (
	joinInterval = time.Millisecond
	pollInterval = 10 * time.Millisecond
	// probeCount members join new rooms when the generation opens.
	probeCount = 100
	timeout    = 5 * time.Minute
)

func main() {
	roomCount := flag.Int("rooms", 12_000, "Rooms, each with one member without media.")
	nodeCount := flag.Int("nodes", 12, "Forwarding nodes, in three zones.")
	logDirectory := flag.String("log-directory", "", "Keep the servers' logs here.")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	err := runBenchmark(ctx, *roomCount, *nodeCount, *logDirectory)
	cancel()
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, roomCount, nodeCount int, logDirectory string) error {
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
		Executable: executable, StoreCount: 3, GatewayCount: 4, SFUCount: nodeCount, ZoneCount: 3,
		WorkerCount: 1, NodeMaxParticipants: 1_000_000, LogDirectory: logDirectory,
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	m := &members{cluster: cluster, runner: eventloop.NewRunner(), random: rand.New(rand.NewPCG(1, 1))}
	if m.urls, err = wsdialer.ParseURLs(cluster.GatewayURLs); err != nil {
		return err
	}
	go m.runner.Run(ctx)
	if err := m.joinRooms(ctx, "room-", roomCount); err != nil {
		return err
	}
	time.Sleep(3 * time.Second)
	stores := cluster.GetProcesses(config.RoleStore)
	devcluster.KillAll(stores...)
	for _, member := range stores {
		err = errors.Join(err, member.Wipe())
	}
	for _, member := range stores {
		err = errors.Join(err, member.Restart())
	}
	if err != nil {
		return err
	}
	return measureOpening(ctx, m, roomCount)
}

func measureOpening(ctx context.Context, m *members, roomCount int) error {
	client, err := m.cluster.OpenStore()
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err := waitForRecord(ctx, client, func(record generation.Record) bool { return record.ID != "" }); err != nil {
		return err
	}
	startTime := time.Now()
	revision, err := waitForRecord(ctx, client, func(record generation.Record) bool { return !record.IsWaiting })
	if err != nil {
		return err
	}
	openDuration := time.Since(startTime)
	if err := m.joinRooms(ctx, "probe-", probeCount); err != nil {
		return err
	}
	joinDuration := time.Since(startTime)
	time.Sleep(3 * time.Second)
	memberCount, err := countMembers(client)
	if expected := roomCount + probeCount; err != nil || memberCount != expected || m.closeCount.Load() > 0 {
		return errors.Join(err, fmt.Errorf("%d members are stored and %d were closed, expected %d and 0",
			memberCount, m.closeCount.Load(), expected))
	}
	fmt.Printf("%d rooms: open after %.2f s at revision %d, %d joins acknowledged after %.2f s\n",
		roomCount, openDuration.Seconds(), revision, probeCount, joinDuration.Seconds())
	return nil
}

func waitUntil(ctx context.Context, description string, condition func() bool) error {
	for !condition() {
		if time.Sleep(pollInterval); ctx.Err() != nil {
			return fmt.Errorf("wait until %s: %w", description, ctx.Err())
		}
	}
	return nil
}

func waitForRecord(
	ctx context.Context, client *etcdstore.Client, isExpected func(generation.Record) bool,
) (revision int64, err error) {
	err = waitUntil(ctx, "the generation advances", func() bool {
		read := store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.GenerationKey}}}
		result, err := client.Run(read, time.Second)
		if revision = result.Revision; err != nil {
			return false
		}
		record, err := generation.DecodeRecord(result.Entries[0])
		return err == nil && isExpected(record)
	})
	return revision, err
}

func countMembers(client *etcdstore.Client) (memberCount int, err error) {
	read := store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, schema.HeaderPrefix)}}
	result, err := client.Run(read, time.Minute)
	if err != nil {
		return 0, err
	}
	headers, err := schema.DecodeAll[roster.Header](result.Entries[0])
	for _, header := range headers {
		memberCount += header.MemberCount
	}
	return memberCount, err
}

// members runs every client on one event loop.
type members struct {
	cluster               *devcluster.Cluster
	runner                *eventloop.Runner
	random                *rand.Rand
	urls                  []string
	joinCount, closeCount atomic.Int64
}

// joinRooms returns when one member has joined each of count new rooms.
func (m *members) joinRooms(ctx context.Context, prefix string, count int) error {
	expected := m.joinCount.Load() + int64(count)
	for index := range count {
		claims := protocol.AccessClaims{Room: fmt.Sprint(prefix, index), Identity: "ada"}
		token, err := m.cluster.Keyring.SignAccessToken(claims, time.Now().Add(time.Hour))
		if err != nil {
			return err
		}
		m.runner.Post(func() {
			dialer := &wsdialer.Dialer{URLs: m.urls, FirstIndex: index % len(m.urls), Post: m.runner.Post}
			sdk.New(sdk.Environment{Loop: m.runner.Loop, Random: m.random, Dialer: dialer},
				sdk.Config{Token: token, IsSignallingOnly: true, HandleEvent: m.handleEvent}).Join()
		})
		time.Sleep(joinInterval)
	}
	return waitUntil(ctx, "every member has joined", func() bool { return m.joinCount.Load()+m.closeCount.Load() >= expected })
}

func (m *members) handleEvent(event sdk.Event) {
	switch event := event.(type) {
	case sdk.Joined:
		m.joinCount.Add(1)
	case sdk.Closed:
		if m.closeCount.Add(1) == 1 {
			fmt.Fprintln(os.Stderr, "a member was closed:", event.Error)
		}
	}
}
