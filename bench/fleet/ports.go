package main

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// secondNodeSuffix ends the HOST of a machine's second forwarding node.
const secondNodeSuffix = ".second"

// ports are those of one server. filterRules covers all but service, which carries echoes over UDP and results over TCP.
type ports struct{ media, cluster, monitoring, service uint16 }

// parseHost returns the name of host's machine, and the ports of its server.
func parseHost(host string) (string, ports) {
	if name, isSecond := strings.CutSuffix(host, secondNodeSuffix); isSecond {
		return name, ports{media: 7892, cluster: 7893, monitoring: 7898, service: 7901}
	}
	return host, ports{media: 7890, cluster: 7891, monitoring: 7899, service: 7900}
}

func formatServiceAddress(host string) string {
	name, ports := parseHost(host)
	return net.JoinHostPort(name, strconv.Itoa(int(ports.service)))
}

func (p *probe) getPorts() ports {
	_, ports := parseHost(p.Host)
	return ports
}

func (p *probe) getMediaAddress() netip.AddrPort {
	return netip.AddrPortFrom(p.Address, p.getPorts().media)
}

func (p *probe) getClusterAddress() netip.AddrPort {
	return netip.AddrPortFrom(p.Address, p.getPorts().cluster)
}

func (p *probe) getMonitoringAddress() string {
	return fmt.Sprint("127.0.0.1:", p.getPorts().monitoring)
}

// getSiblingHost returns the HOST that the other node of host's machine has, if there is one.
func getSiblingHost(host string) string {
	if name, _ := parseHost(host); name != host {
		return name
	}
	return host + secondNodeSuffix
}
