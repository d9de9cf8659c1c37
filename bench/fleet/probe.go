package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
)

const (
	echoPeerCount = 7
	echoTimeout   = time.Second
	echoBytes     = 200
	// The probe sends about as many packets as a machine at the peak.
	probeEchoesPerSecond = 5000
)

// probe describes a machine, and how it behaved under a test load.
type probe struct {
	Host, Role, Region string
	Address            netip.Addr
	Cores              int
	StolenShare        float64
	EchoDelay          time.Duration
	// Speed is in millions of iterations of a fixed loop for each second and core.
	Speed float64
}

// getPenalty ranks the machines: 10 ms of echo delay weigh as much as 1% of stolen CPU.
func (p *probe) getPenalty() float64 { return p.StolenShare + p.EchoDelay.Seconds() }

func newServeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "serve HOST DIRECTORY", Short: "Answer echoes, and serve this machine's results for reading", Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			address := formatServiceAddress(arguments[0])
			socket, err := net.ListenPacket("udp4", address)
			if err != nil {
				return err
			}
			go func() {
				for buffer := make([]byte, echoBytes); ; {
					if size, source, err := socket.ReadFrom(buffer); err == nil {
						_, _ = socket.WriteTo(buffer[:size], source) // The sender counts a loss.
					}
				}
			}()
			return http.ListenAndServe(address, http.FileServer(http.Dir(filepath.Join(arguments[1], resultsDirectory))))
		},
	}
}

func newProbeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "probe HOST ROLE REGION PEER...", Short: "Measure stolen CPU and echo delay under a test load, and print them", Args: cobra.MinimumNArgs(4),
	}
	duration := command.Flags().Duration("duration", 20*time.Second, "Length of the test load.")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		result := probe{Host: arguments[0], Role: arguments[1], Region: arguments[2], Cores: runtime.NumCPU()}
		name, _ := parseHost(result.Host)
		addresses, err := net.DefaultResolver.LookupNetIP(command.Context(), "ip4", name)
		if err != nil {
			return err
		}
		result.Address = addresses[0].Unmap()
		before, err := readSample(0)
		if err != nil {
			return err
		}
		var group sync.WaitGroup
		group.Go(func() { result.Speed = measureSpeed(*duration) })
		result.EchoDelay, err = measureEchoDelay(name, arguments[3:], *duration, probeEchoesPerSecond)
		if group.Wait(); err != nil {
			return err
		}
		after, err := readSample(0)
		if err != nil {
			return err
		}
		result.StolenShare = (after.Stolen - before.Stolen) / (after.Total - before.Total)
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	return command
}

// measureSpeed keeps every core busy for half of duration, since an idle machine loses no CPU time.
func measureSpeed(duration time.Duration) float64 {
	const iterationCount = 1_000_000
	var batchCount, busyTime, checksum atomic.Int64
	var group sync.WaitGroup
	endTime := time.Now().Add(duration)
	for range runtime.NumCPU() {
		group.Go(func() {
			for generator := rand.NewPCG(1, 2); time.Now().Before(endTime); {
				startTime := time.Now()
				for range iterationCount {
					generator.Uint64()
				}
				checksum.Add(int64(generator.Uint64()))
				elapsed := time.Since(startTime)
				batchCount.Add(1)
				busyTime.Add(int64(elapsed))
				time.Sleep(elapsed)
			}
		})
	}
	group.Wait()
	return float64(batchCount.Load()) / time.Duration(busyTime.Load()).Seconds()
}

// measureEchoDelay sends echoes to a random choice of hosts other than ownHost, and returns summarizeEchoes.
func measureEchoDelay(ownHost string, hosts []string, duration time.Duration, echoesPerSecond int) (time.Duration, error) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return host == ownHost })
	if len(hosts) == 0 {
		return 0, fmt.Errorf("no peer other than %s", ownHost)
	}
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	hosts = hosts[:min(len(hosts), echoPeerCount)]
	roundTrips := make([][]time.Duration, len(hosts))
	var group sync.WaitGroup
	for index, host := range hosts {
		socket, err := net.Dial("udp4", formatServiceAddress(host))
		if err != nil {
			return 0, err
		}
		group.Go(func() {
			roundTrips[index] = exchangeEchoes(socket, duration, time.Second*time.Duration(len(hosts))/time.Duration(echoesPerSecond))
		})
	}
	group.Wait()
	return summarizeEchoes(roundTrips), nil
}

// exchangeEchoes returns the round trip of each echo, which is 0 for a lost one, and closes socket.
func exchangeEchoes(socket net.Conn, duration, interval time.Duration) []time.Duration {
	defer socket.Close()
	startTime, roundTrips := time.Now(), make([]time.Duration, max(1, duration/interval))
	go func() {
		packet := make([]byte, echoBytes)
		for index := range roundTrips {
			time.Sleep(time.Until(startTime.Add(time.Duration(index) * interval)))
			binary.BigEndian.PutUint64(packet, uint64(time.Since(startTime)))
			_, _ = socket.Write(packet) // It counts as lost.
		}
	}()
	_ = socket.SetReadDeadline(startTime.Add(duration + echoTimeout)) // It fails only on a closed socket.
	for packet, count := make([]byte, echoBytes), 0; count < len(roundTrips) && time.Since(startTime) < duration+echoTimeout; {
		if _, err := socket.Read(packet); err == nil {
			roundTrips[count] = time.Since(startTime) - time.Duration(binary.BigEndian.Uint64(packet))
			count++
		}
	}
	return roundTrips
}

// summarizeEchoes returns by how much the 99th percentile of a peer's round trips exceeds their minimum. A lost echo exceeds
// it by echoTimeout. The result is the median over the peers, so that it does not count their own faults.
func summarizeEchoes(roundTripsByPeer [][]time.Duration) time.Duration {
	var peerDelays []time.Duration
	for _, roundTrips := range roundTripsByPeer {
		answered := slices.DeleteFunc(slices.Clone(roundTrips), func(roundTrip time.Duration) bool { return roundTrip == 0 })
		delays, minimum := slices.Repeat([]time.Duration{echoTimeout}, len(roundTrips)), getQuantile(answered, 0)
		for index, roundTrip := range answered {
			delays[index] = roundTrip - minimum
		}
		peerDelays = append(peerDelays, getQuantile(delays, 0.99))
	}
	return getQuantile(peerDelays, 0.5)
}

// getQuantile sorts values and returns that of nearest rank, or 0 if there is none.
func getQuantile[T time.Duration | float64](values []T, quantile float64) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[max(0, int(math.Ceil(quantile*float64(len(values))))-1)]
}
