package main

import (
	"bytes"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/netem"
)

// socketBufferBytes holds a burst of keyframes, so that only the emulated link loses packets.
const socketBufferBytes = 4 << 20

// relay behaves like a symmetric NAT behind an emulated link. Its fields belong to the runner's loop.
type relay struct {
	runner   *eventloop.Runner
	pool     netem.BufferPool
	down, up *netem.Link
	// flows is keyed by the address of the flow's upstream socket.
	flows map[netip.AddrPort]*flow
}

// flow connects one socket of the browser to one server.
type flow struct {
	client, server       netip.AddrPort
	downstream, upstream *net.UDPConn
}

// configure applies a request. A replaced direction still delivers its packets in flight.
func (r *relay) configure(settings request) {
	if settings.Down != nil {
		r.down = r.newLink(settings.Down, func(f *flow, packet []byte) { _, _ = f.downstream.WriteToUDPAddrPort(packet, f.client) })
	}
	if settings.Up != nil {
		r.up = r.newLink(settings.Up, func(f *flow, packet []byte) { _, _ = f.upstream.WriteToUDPAddrPort(packet, f.server) })
	}
	if settings.Rebind {
		for _, closed := range r.flows {
			_ = closed.upstream.Close()
		}
		clear(r.flows)
	}
}

func (r *relay) newLink(settings *direction, deliver func(*flow, []byte)) *netem.Link {
	return netem.NewLink(netem.Config{
		Loop:   r.runner.Loop,
		Start:  r.runner.Loop.Now(),
		Link:   settings.toLink(),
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
	if added.upstream, key, err = listenOnLoopback(); err != nil {
		log.Fatal(err)
	}
	r.flows[key] = added
	go r.readPackets(added.upstream, func(_ netip.AddrPort, packet []byte) { r.down.Send(key, packet) })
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
