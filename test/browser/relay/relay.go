package main

import (
	"bytes"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// socketBufferBytes holds a burst of keyframes, so that only the emulated link loses packets.
const socketBufferBytes = 4 << 20

// relay behaves like a symmetric NAT behind an emulated link. Its fields belong to the runner's loop.
type relay struct {
	runner   *eventloop.Runner
	pool     netem.BufferPool
	down, up *netem.Link
	filter   *frameFilter
	beacons  beaconLog
	// flows is keyed by the address of the flow's upstream socket.
	flows map[netip.AddrPort]*flow
}

// flow connects one socket of the browser to one server.
type flow struct {
	client, server       netip.AddrPort
	downstream, upstream *net.UDPConn
}

func (r *relay) handleRequest(settings request) (result reply, err error) {
	switch {
	case settings.Server.IsValid():
		result.Address, err = r.addServer(settings.Server)
	case settings.TCPServer.IsValid():
		result.Address, err = r.addTCPServer(settings.TCPServer)
	case settings.Draw != nil:
		participant, err := settings.Draw.findParticipant()
		if err != nil {
			return result, err
		}
		r.runner.Post(func() { r.replaceLinks(participant.Down, participant.Up) })
	case settings.Delay != nil:
		r.runner.Post(func() { r.filter = settings.Delay })
	case settings.Report:
		beacons := make(chan []beaconDelivery, 1)
		r.runner.Post(func() { beacons <- slices.Clone(r.beacons.beacons) })
		result.Beacons = <-beacons
	case settings.Rebind:
		r.runner.Post(r.closeFlows)
	default:
		r.runner.Post(func() { r.replaceLinks(settings.Down.toLink(), settings.Up.toLink()) })
	}
	return result, err
}

// replaceLinks sets both directions. A replaced one still delivers its packets in flight.
func (r *relay) replaceLinks(down, up scenario.Link) {
	r.down = r.newLink(down, func(f *flow, packet []byte) {
		r.beacons.recordExit(packet)
		_, _ = f.downstream.WriteToUDPAddrPort(packet, f.client)
	})
	r.up = r.newLink(up, func(f *flow, packet []byte) { _, _ = f.upstream.WriteToUDPAddrPort(packet, f.server) })
}

func (r *relay) closeFlows() {
	for _, closed := range r.flows {
		_ = closed.upstream.Close()
	}
	clear(r.flows)
}

func (r *relay) newLink(link scenario.Link, deliver func(*flow, []byte)) *netem.Link {
	return netem.NewLink(netem.Config{
		Loop:   r.runner.Loop,
		Start:  r.runner.Loop.Now(),
		Link:   link,
		Random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
		Pool:   &r.pool,
		Deliver: func(key netip.AddrPort, packet []byte) {
			if found := r.flows[key]; found != nil {
				deliver(found, packet)
			}
		},
	})
}

// addServer returns the address at which the browser reaches server through the link.
func (r *relay) addServer(server netip.AddrPort) (netip.AddrPort, error) {
	downstream, address, err := listenOnLoopback()
	if err != nil {
		return netip.AddrPort{}, err
	}
	keysByClient := map[netip.AddrPort]netip.AddrPort{}
	go r.readPackets(downstream, func(client netip.AddrPort, packet []byte) {
		if r.flows[keysByClient[client]] == nil {
			keysByClient[client] = r.addFlow(&flow{client: client, server: server, downstream: downstream})
		}
		r.up.Send(keysByClient[client], packet)
	})
	return address, nil
}

func (r *relay) addFlow(added *flow) (key netip.AddrPort) {
	var err error
	added.upstream, key, err = listenOnLoopback()
	if err != nil {
		log.Fatal(err)
	}
	r.flows[key] = added
	go r.readPackets(added.upstream, func(_ netip.AddrPort, packet []byte) {
		r.beacons.recordEntry(packet)
		if r.filter == nil || !r.filter.matchPacket(packet) {
			r.down.Send(key, packet)
			return
		}
		timer := r.runner.Loop.NewTimer(func() { r.down.Send(key, packet) })
		timer.SetAfter(time.Duration(r.filter.DelayMillis) * time.Millisecond)
	})
	return key
}

// readPackets passes each packet to handle, on the loop, until socket is closed.
func (r *relay) readPackets(socket *net.UDPConn, handle func(source netip.AddrPort, packet []byte)) {
	buffer := make([]byte, 1500)
	for {
		size, source, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		packet := bytes.Clone(buffer[:size])
		r.runner.Post(func() { handle(source, packet) })
	}
}

func listenOnLoopback() (*net.UDPConn, netip.AddrPort, error) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, netip.AddrPort{}, err
	}
	return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort(), socket.SetReadBuffer(socketBufferBytes)
}
