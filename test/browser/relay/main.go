// Command relay is an emulated access link for one browser: a UDP and TCP relay on
// loopback whose two directions pass through package netem.
//
// It reads one JSON request per line from standard input, writes one JSON line
// in reply, and exits at the end of its input.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/netip"
	"os"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// request sets one of its fields, or Down and Up.
type request struct {
	// Server asks for a relay address that forwards to this address.
	Server netip.AddrPort `json:"server"`
	// TCPServer is Server for a TCP port.
	TCPServer netip.AddrPort `json:"tcpServer"`
	// Draw replaces both directions with a link of a scenario.
	Draw *profileDraw `json:"draw"`
	// Down and Up replace the directions. Their steps count from this request.
	Down direction `json:"down"`
	Up   direction `json:"up"`
	// Rebind gives the client new addresses, as the servers see it.
	Rebind bool `json:"rebind"`
	// Delay selects video frames of which the downlink delays every copy.
	Delay *frameFilter `json:"delay"`
	// Report asks for the beacons that have entered the downlink.
	Report bool `json:"report"`
}

type reply struct {
	Address netip.AddrPort   `json:"address"`
	Beacons []beaconDelivery `json:"beacons,omitempty"`
}

type direction struct {
	// Steps are pairs of a start time in milliseconds and a rate in kbps.
	Steps       [][2]int64 `json:"steps"`
	DelayMillis int64      `json:"delayMs"`
	QueueMillis int64      `json:"queueMs"`
	Loss        float64    `json:"loss"`
}

func (d *direction) toLink() scenario.Link {
	link := scenario.Link{
		Delay: time.Duration(d.DelayMillis) * time.Millisecond,
		Queue: time.Duration(d.QueueMillis) * time.Millisecond,
		Loss:  d.Loss,
	}
	for _, step := range d.Steps {
		link.Rate = append(link.Rate, scenario.RateStep{
			At: time.Duration(step[0]) * time.Millisecond, Rate: bwe.Bitrate(step[1]) * bwe.Kbps,
		})
	}
	return link
}

func main() {
	if err := serveRequests(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func serveRequests(input io.Reader, output io.Writer) error {
	runner := eventloop.NewRunner()
	link := &relay{runner: runner, flows: map[netip.AddrPort]*flow{}}
	go runner.Run(context.Background())

	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	decoder.DisallowUnknownFields()
	for {
		var next request
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read request: %w", err)
		}
		result, err := link.handleRequest(next)
		if err != nil {
			return err
		}
		if err := encoder.Encode(result); err != nil {
			return err
		}
	}
}
