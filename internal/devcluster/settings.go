package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"strconv"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/ops/config"
)

// addProcess prepares the ports, certificate and settings of a process, without starting it.
func (c *Cluster) addProcess(role config.Role, index int) error {
	mediaIP := cmp.Or(c.options.MediaIP, loopback)
	ports, err := reservePorts(mediaIP)
	if err != nil {
		return err
	}
	c.listeners = append(c.listeners, ports)
	process := &Process{
		Name:          fmt.Sprintf("%s-%d", role, index+1),
		Role:          role,
		Location:      c.locateProcess(role, index),
		MonitoringURL: "http://" + ports.getAddress(monitoringPortOffset),
		Address:       ports.getAddress(clusterPortOffset),
		cluster:       c,
	}
	process.clusterListenAddress = process.Address
	process.TLSDirectory = filepath.Join(c.Directory, process.Name, "tls")
	if err := errors.Join(c.authority.WriteCertificate(process.TLSDirectory), c.authority.IssueCertificate(process.TLSDirectory, role, process.Name)); err != nil {
		return err
	}
	if c.options.IsPartitionable {
		process.Address = ports.getAddress(relayPortOffset)
		if err := c.startRelays(process, ports); err != nil {
			return err
		}
	}
	process.settings = map[string]string{
		"node.name":                         process.Name,
		"node.zone":                         process.Zone,
		"secrets.tls_directory":             process.TLSDirectory,
		"secrets.token_key_files":           c.TokenKeyFile,
		string(role) + ".monitoring_listen": ports.getAddress(monitoringPortOffset),
	}
	if process.Region != "" {
		// The executable of an earlier release refuses this key.
		process.settings["node.region"] = process.Region
	}
	switch role {
	case config.RoleStore:
		c.configureStore(process)
	case config.RoleGateway:
		c.configureGateway(process, ports)
	case config.RoleSFU:
		c.configureSFU(process, ports, netip.AddrPortFrom(mediaIP, ports.first+publicPortOffset), index)
		if c.options.IsPartitionable || c.options.NodeEgress > 0 {
			address := netip.AddrPortFrom(mediaIP, ports.first+relayPortOffset)
			process.settings["sfu.relay_advertise"] = address.String()
			if err := c.startDatagramRelay(process, address); err != nil {
				return err
			}
		}
	}
	maps.Copy(process.settings, c.options.Settings)
	c.Processes = append(c.Processes, process)
	return nil
}

func (c *Cluster) locateProcess(role config.Role, index int) Location {
	if c.options.Locate != nil {
		return c.options.Locate(role, index)
	}
	return Location{Zone: fmt.Sprintf("zone-%d", index%max(c.options.ZoneCount, 1)+1)}
}

func (c *Cluster) configureStore(process *Process) {
	process.DataDirectory = filepath.Join(c.Directory, process.Name, "data")
	process.settings["store.listen"] = process.clusterListenAddress
	process.settings["store.advertise"] = process.Address
	process.settings["store.data_directory"] = process.DataDirectory
	process.confineToCores(c.options.StoreCores, len(c.StoreEndpoints))
	c.StoreEndpoints = append(c.StoreEndpoints, process.Address)
}

func (c *Cluster) configureGateway(process *Process, ports *portBlock) {
	process.URL = "http://" + ports.getAddress(publicPortOffset)
	process.settings["gateway.listen"] = ports.getAddress(publicPortOffset)
	process.settings["gateway.cluster_listen"] = process.clusterListenAddress
	process.settings["gateway.cluster_advertise"] = process.Address
	c.GatewayURLs = append(c.GatewayURLs, process.URL)
}

func (c *Cluster) configureSFU(process *Process, ports *portBlock, mediaAddress netip.AddrPort, index int) {
	process.MediaAddress, process.cpuLimit = mediaAddress, c.options.NodeCPULimit
	process.Egress.limit = c.options.NodeEgress
	process.settings["sfu.media_listen"] = mediaAddress.String()
	process.settings["sfu.cluster_listen"] = process.clusterListenAddress
	process.settings["sfu.cluster_advertise"] = process.Address
	process.settings["sfu.workers"] = strconv.Itoa(c.options.WorkerCount)
	if rate := c.options.DataBytesPerSecond; rate > 0 {
		process.settings["sfu.data_bytes_per_second"] = strconv.Itoa(rate)
	}
	process.settings["sfu.max_participants"] = strconv.Itoa(c.options.NodeMaxParticipants)
	process.settings["sfu.max_egress_mbps"] = fmt.Sprint(float64(c.options.NodeEgress) / float64(bwe.Mbps))
	if c.options.Settings["sfu.tls_cert_file"] != "" {
		process.settings["sfu.tls_listen"] = ports.getAddress(tlsPortOffset)
		process.settings["sfu.tls_advertise"] = fmt.Sprintf("localhost:%d", ports.first+tlsPortOffset)
	}
	process.confineToCores(c.options.NodeCores, index)
	if len(c.options.MediaAdvertise) > 0 {
		process.settings["sfu.media_advertise"] = c.options.MediaAdvertise[index]
	}
}

// confineToCores gives the process with index its turn of coreLists, if there are any.
func (p *Process) confineToCores(coreLists []string, index int) {
	if len(coreLists) > 0 {
		p.launcher = []string{"taskset", "--cpu-list", coreLists[index%len(coreLists)]}
	}
}
