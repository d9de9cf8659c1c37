package config

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/curvato/steadycall/protocol"
)

// fillAdvertisedAddresses derives each empty advertise key from its listen key and node.ip.
func (c *Config) fillAdvertisedAddresses() {
	fill := func(advertise *string, listen string) {
		if *advertise == "" {
			*advertise = c.deriveAddress(listen)
		}
	}
	fill(&c.Store.Advertise, c.Store.Listen)
	fill(&c.Gateway.ClusterAdvertise, c.Gateway.ClusterListen)
	fill(&c.SFU.ClusterAdvertise, c.SFU.ClusterListen)
	if address := c.deriveAddress(c.SFU.MediaListen); len(c.SFU.MediaAdvertise) == 0 && address != "" {
		c.SFU.MediaAdvertise = []string{address}
	}
	if _, isValid := parseMediaAddress(c.deriveAddress(c.SFU.MediaListen)); isValid {
		fill(&c.SFU.RelayAdvertise, c.SFU.MediaListen)
	}
}

// deriveAddress returns listen, with node.ip in place of a wildcard host, or "" if there is no host to use.
func (c *Config) deriveAddress(listen string) string {
	host, port, err := net.SplitHostPort(listen)
	if isWildcard(host) {
		host = c.Node.IP
	}
	if err != nil || host == "" {
		return ""
	}
	return net.JoinHostPort(host, port)
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// validateValues checks the form of the values that are set. Validate checks that a role has those it needs.
func (c *Config) validateValues() error {
	c.Log.Level, c.Log.Format = strings.ToLower(c.Log.Level), strings.ToLower(c.Log.Format)
	problems := []error{
		checkChoice("log.level", c.Log.Level, "debug", "info", "warn", "error"),
		checkChoice("log.format", c.Log.Format, "text", "json"),
		protocol.ValidateRegion("node.region", c.Node.Region),
		checkRange("gateway.max_connections", float64(c.Gateway.MaxConnections), 1, math.MaxInt32),
		checkRange("sfu.workers", float64(c.SFU.Workers), 0, 256),
		checkRange("sfu.max_participants", float64(c.SFU.MaxParticipants), 0, math.MaxInt32),
		checkRange("sfu.max_egress_mbps", c.SFU.MaxEgressMbps, 0, 1e6),
		checkRange("sfu.data_entries_per_second", float64(c.SFU.DataEntriesPerSecond), 10, 1e6),
		checkRange("sfu.data_bytes_per_second", float64(c.SFU.DataBytesPerSecond), 1e4, 1e9),
		checkRange("sfu.udp_buffer_bytes", float64(c.SFU.UDPBufferBytes), 1, 1<<30),
		checkListen("store.listen", c.Store.Listen),
		checkListen("store.monitoring_listen", c.Store.MonitoringListen),
		checkListen("gateway.listen", c.Gateway.Listen),
		checkListen("gateway.cluster_listen", c.Gateway.ClusterListen),
		checkListen("gateway.monitoring_listen", c.Gateway.MonitoringListen),
		checkListen("sfu.media_listen", c.SFU.MediaListen),
		checkListen("sfu.cluster_listen", c.SFU.ClusterListen),
		checkListen("sfu.monitoring_listen", c.SFU.MonitoringListen),
		checkTogether("gateway.tls_cert_file and gateway.tls_key_file", c.Gateway.TLSCertFile, c.Gateway.TLSKeyFile),
		checkTogether("webhook.url and webhook.secret_file", c.Webhook.URL, c.Webhook.SecretFile),
		checkTogether("store.external_ca_file, store.external_cert_file and store.external_key_file",
			c.Store.ExternalCAFile, c.Store.ExternalCertFile, c.Store.ExternalKeyFile),
	}
	if ip, err := netip.ParseAddr(c.Node.IP); c.Node.IP != "" && (err != nil || ip.IsUnspecified()) {
		problems = append(problems, fmt.Errorf("node.ip is %q, expected the IP address of this host", c.Node.IP))
	}
	if target, err := url.Parse(c.Webhook.URL); c.Webhook.URL != "" && (err != nil || target.Host == "" || target.Scheme != "http" && target.Scheme != "https") {
		problems = append(problems, fmt.Errorf("webhook.url is %q, expected an http or https URL", c.Webhook.URL))
	}
	for index, endpoint := range c.Store.Endpoints {
		problems = append(problems, checkReachable("store.endpoints", endpoint))
		if slices.Contains(c.Store.Endpoints[:index], endpoint) {
			problems = append(problems, fmt.Errorf("store.endpoints lists %q twice", endpoint))
		}
	}
	return errors.Join(problems...)
}

// Validate reports every key that role needs and that is missing or unusable.
func (c *Config) Validate(role Role) error {
	problems := []error{
		checkPresent("node.name", c.Node.Name != ""),
		checkPresent("store.endpoints", len(c.Store.Endpoints) > 0),
		checkSecretPresent("secrets.tls_directory", c.Secrets.TLSDirectory != ""),
		checkSecretPresent("secrets.token_key_files", len(c.Secrets.TokenKeyFiles) > 0),
	}
	switch role {
	case RoleStore:
		problems = append(problems, checkPresent("store.data_directory", c.Store.DataDirectory != ""), c.checkStoreMember())
	case RoleGateway:
		problems = append(problems, checkAdvertised("gateway.cluster_advertise", c.Gateway.ClusterAdvertise))
	case RoleSFU:
		_, err := c.SFU.ParseMediaAddresses()
		if err == nil {
			_, err = c.SFU.ParseRelayAddress()
		}
		problems = append(problems, err, c.SFU.checkTLS(),
			checkAdvertised("sfu.cluster_advertise", c.SFU.ClusterAdvertise),
			checkPresent("sfu.media_advertise or node.ip", len(c.SFU.MediaAdvertise) > 0))
	}
	return errors.Join(problems...)
}

// ParseMediaAddresses parses sfu.media_advertise. Its items become ICE candidates, and so cannot be host names.
func (s *SFU) ParseMediaAddresses() ([]netip.AddrPort, error) {
	addresses := make([]netip.AddrPort, len(s.MediaAdvertise))
	for index, item := range s.MediaAdvertise {
		address, isValid := parseMediaAddress(item)
		if !isValid {
			return nil, fmt.Errorf("sfu.media_advertise has %q, expected ip:port, such as 192.0.2.1:7890 or [2001:db8::1]:7890", item)
		}
		addresses[index] = address
	}
	return addresses, nil
}

// ParseRelayAddress parses sfu.relay_advertise. If that is empty, it returns the first of sfu.media_advertise, if any.
func (s *SFU) ParseRelayAddress() (netip.AddrPort, error) {
	text := s.RelayAdvertise
	if text == "" && len(s.MediaAdvertise) > 0 {
		text = s.MediaAdvertise[0]
	}
	address, isValid := parseMediaAddress(text)
	if !isValid && text != "" {
		return address, fmt.Errorf("sfu.relay_advertise is %q, expected ip:port, such as 10.0.0.11:7890", text)
	}
	return address, nil
}

func parseMediaAddress(text string) (address netip.AddrPort, isValid bool) {
	address, err := netip.ParseAddrPort(text)
	return address, err == nil && !address.Addr().IsUnspecified() && address.Port() != 0
}

func (s *SFU) checkTLS() error {
	err := checkTogether("sfu.tls_listen, sfu.tls_advertise, sfu.tls_cert_file and sfu.tls_key_file", s.TLSListen, s.TLSAdvertise, s.TLSCertFile, s.TLSKeyFile)
	if err != nil || s.TLSListen == "" {
		return err
	}
	return errors.Join(checkListen("sfu.tls_listen", s.TLSListen), checkReachable("sfu.tls_advertise", s.TLSAdvertise))
}

func (c *Config) checkStoreMember() error {
	if c.Store.ExternalCAFile != "" {
		return errors.New("store.external_ca_file is set: an external etcd cluster replaces the store role")
	}
	if err := checkAdvertised("store.advertise", c.Store.Advertise); err != nil {
		return err
	}
	if !slices.Contains(c.Store.Endpoints, c.Store.Advertise) {
		return fmt.Errorf("store.advertise %q is not in store.endpoints %q", c.Store.Advertise, c.Store.Endpoints)
	}
	problems := []error{checkStorePorts("store.listen", c.Store.Listen)}
	for _, endpoint := range c.Store.Endpoints {
		problems = append(problems, checkStorePorts("store.endpoints", endpoint))
	}
	return errors.Join(problems...)
}

// StorePortCount is the number of consecutive ports that a store member uses.
const StorePortCount = 3

func checkStorePorts(key, address string) error {
	const maxPort = math.MaxUint16 - StorePortCount + 1
	_, port, _ := net.SplitHostPort(address)
	if number, _ := strconv.Atoi(port); number > maxPort {
		return fmt.Errorf("%s has %q, expected a port of at most %d: a store member uses %d consecutive ports", key, address, maxPort, StorePortCount)
	}
	return nil
}

func checkPresent(key string, isPresent bool) error {
	if !isPresent {
		return fmt.Errorf("%s is required", key)
	}
	return nil
}

func checkSecretPresent(key string, isPresent bool) error {
	if !isPresent {
		return fmt.Errorf("%s is required; 'steadycall keygen DIRECTORY' generates the secrets", key)
	}
	return nil
}

func checkTogether(keys string, values ...string) error {
	if slices.Contains(values, "") && strings.Join(values, "") != "" {
		return fmt.Errorf("%s must be set together", keys)
	}
	return nil
}

func checkChoice(key, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s is %q, expected one of %s", key, value, strings.Join(choices, ", "))
	}
	return nil
}

func checkRange(key string, value, lowest, highest float64) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %.0f to %.0f", key, value, lowest, highest)
}

// hostNamePattern matches the characters of a host name, and an empty host.
var hostNamePattern = regexp.MustCompile(`^[\w.-]*$`)

func checkListen(key, address string) error {
	host, port, splitErr := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); splitErr != nil || err != nil || number == 0 {
		return fmt.Errorf("%s has %q, expected host:port with a port from 1 to 65535", key, address)
	}
	if _, err := netip.ParseAddr(host); err != nil && !hostNamePattern.MatchString(host) {
		return fmt.Errorf("%s has %q, expected an IP address or a host name before the port", key, address)
	}
	return nil
}

func checkReachable(key, address string) error {
	if host, _, err := net.SplitHostPort(address); err == nil && isWildcard(host) {
		return fmt.Errorf("%s has %q, expected a host that other machines can reach", key, address)
	}
	return checkListen(key, address)
}

func checkAdvertised(key, address string) error {
	if address == "" {
		return checkPresent(key+" or node.ip", false)
	}
	return checkReachable(key, address)
}
