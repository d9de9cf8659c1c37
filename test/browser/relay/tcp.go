package main

import (
	"bytes"
	"log"
	"net"
	"net/netip"

	"github.com/curvato/steadycall/internal/testbed/netem"
)

// addTCPServer returns the address at which the browser reaches server's TCP port through the link.
func (r *relay) addTCPServer(server netip.AddrPort) (netip.AddrPort, error) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return netip.AddrPort{}, err
	}
	go func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				log.Fatal(err)
			}
			upstream, err := net.Dial("tcp", server.String())
			if err != nil {
				_ = downstream.Close()
				continue
			}
			r.runner.Post(func() {
				go r.copyStream(upstream, downstream, r.up.NewStream())
				go r.copyStream(downstream, upstream, r.down.NewStream())
			})
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort(), nil
}

// copyStream passes source through stream, one segment at a time, and then closes destination.
func (r *relay) copyStream(destination, source net.Conn, stream *netem.Stream) {
	const maxSegmentSize = 1448
	buffer := make([]byte, maxSegmentSize)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			r.runner.Post(func() { stream.Send(func() { _ = destination.Close() }) })
			return
		}
		segment := bytes.Clone(buffer[:size])
		r.runner.Post(func() { stream.Send(func() { _, _ = destination.Write(segment) }) })
	}
}
