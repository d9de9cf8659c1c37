// Package config holds the settings of every role. Each setting has one key,
// such as sfu.media_listen, which is also a flag (--sfu.media-listen) and an
// environment variable (STEADYCALL_SFU_MEDIA_LISTEN).
package config

import (
	"os"

	"github.com/spf13/pflag"
)

// Role is the job of a process.
type Role string

// The roles.
const (
	RoleStore   Role = "store"
	RoleGateway Role = "gateway"
	RoleSFU     Role = "sfu"
)

// Roles lists every Role.
var Roles = []Role{RoleStore, RoleGateway, RoleSFU}

// Config is the configuration in effect. defineSettings documents its fields.
type Config struct {
	Node    Node
	Log     Log
	Secrets Secrets
	Store   Store
	Gateway Gateway
	SFU     SFU
	Webhook Webhook
}

// Node identifies one process.
type Node struct {
	Name   string
	Zone   string
	Region string
	IP     string
}

// Log configures logging.
type Log struct {
	Level  string
	Format string
}

// Secrets names the files that hold secrets.
type Secrets struct {
	TLSDirectory  string
	TokenKeyFiles []string
}

// Store configures the store role and its clients.
type Store struct {
	ExpectsData      bool
	Endpoints        []string
	ExternalCAFile   string
	ExternalCertFile string
	ExternalKeyFile  string
	Listen           string
	Advertise        string
	DataDirectory    string
	MonitoringListen string
}

// Gateway configures the gateway role.
type Gateway struct {
	Listen           string
	TLSCertFile      string
	TLSKeyFile       string
	MaxConnections   int
	ClusterListen    string
	ClusterAdvertise string
	MonitoringListen string
}

// SFU configures the sfu role.
type SFU struct {
	MediaListen     string
	MediaAdvertise  []string
	RelayAdvertise  string
	IsTCPEnabled    bool
	TLSListen       string
	TLSAdvertise    string
	TLSCertFile     string
	TLSKeyFile      string
	UDPBufferBytes  int
	Workers         int
	MaxParticipants int
	MaxEgressMbps   float64
	// The store's budget for data messages is that of the whole cluster.
	DataEntriesPerSecond, DataBytesPerSecond int
	ClusterListen                            string
	ClusterAdvertise                         string
	MonitoringListen                         string
}

// Webhook configures the delivery of room and member events.
type Webhook struct {
	URL        string
	SecretFile string
}

// defineSettings binds each field of c to its key, default and description.
func (c *Config) defineSettings(settings *pflag.FlagSet) {
	hostname, _ := os.Hostname() // Validate reports an empty name.
	settings.StringVar(&c.Node.Name, "node.name", hostname, "Name of this process in logs and on the status page.")
	settings.StringVar(&c.Node.Zone, "node.zone", "", "Failure zone. A room's standby is in another zone than its owner whenever one exists.")
	settings.StringVar(&c.Node.Region, "node.region", "", "Region, such as eu. Rooms are placed near their members. Set it on every node and gateway, or on none.")
	settings.StringVar(&c.Node.IP, "node.ip", "", "IP address of this host. With the port of a listen key, it is the default of the matching advertise key.")

	settings.StringVar(&c.Log.Level, "log.level", "info", "Lowest level logged: debug, info, warn or error.")
	settings.StringVar(&c.Log.Format, "log.format", "text", "Format of the log on standard error: text or json.")

	settings.StringVar(&c.Secrets.TLSDirectory, "secrets.tls_directory", "", "Directory with ca.crt and this role's ROLE.crt and ROLE.key, as written by 'steadycall keygen'.")
	settings.StringSliceVar(&c.Secrets.TokenKeyFiles, "secrets.token_key_files", nil, "Token keys, one per file; a file's name without its extension is the key ID. The first signs, and all verify.")

	settings.StringSliceVar(&c.Store.Endpoints, "store.endpoints", nil, "host:port of every store member. The list must be the same on all members.")
	settings.BoolVar(&c.Store.ExpectsData, "store.expects_data", false, "Treat an empty store as a loss, and never as a first installation. Set it once the cluster has run.")
	settings.StringVar(&c.Store.ExternalCAFile, "store.external_ca_file", "", "CA of an external etcd cluster at store.endpoints. Empty for the store role's embedded etcd.")
	settings.StringVar(&c.Store.ExternalCertFile, "store.external_cert_file", "", "Client certificate for the external etcd cluster.")
	settings.StringVar(&c.Store.ExternalKeyFile, "store.external_key_file", "", "Private key of store.external_cert_file.")
	settings.StringVar(&c.Store.Listen, "store.listen", ":7870", "TCP address for the store's clients. The member also uses the next two ports, for its peers.")
	settings.StringVar(&c.Store.Advertise, "store.advertise", "", "This member's entry in store.endpoints.")
	settings.StringVar(&c.Store.DataDirectory, "store.data_directory", "", "Directory for this member's data.")
	settings.StringVar(&c.Store.MonitoringListen, "store.monitoring_listen", "127.0.0.1:7879", "HTTP address for metrics, health and status.")

	settings.StringVar(&c.Gateway.Listen, "gateway.listen", ":7880", "HTTP address for signalling, the meeting page and the server API.")
	settings.StringVar(&c.Gateway.TLSCertFile, "gateway.tls_cert_file", "", "Certificate chain that turns gateway.listen into HTTPS. Empty behind a proxy that terminates TLS.")
	settings.StringVar(&c.Gateway.TLSKeyFile, "gateway.tls_key_file", "", "Private key of gateway.tls_cert_file.")
	settings.IntVar(&c.Gateway.MaxConnections, "gateway.max_connections", 50000, "Signalling connections at which joins are refused. Members can still resume.")
	settings.StringVar(&c.Gateway.ClusterListen, "gateway.cluster_listen", ":7881", "TCP address for forwarding nodes.")
	settings.StringVar(&c.Gateway.ClusterAdvertise, "gateway.cluster_advertise", "", "host:port at which other processes reach gateway.cluster_listen.")
	settings.StringVar(&c.Gateway.MonitoringListen, "gateway.monitoring_listen", "127.0.0.1:7889", "HTTP address for metrics, health and status.")

	settings.StringVar(&c.SFU.MediaListen, "sfu.media_listen", ":7890", "UDP address for media.")
	settings.StringVar(&c.SFU.RelayAdvertise, "sfu.relay_advertise", "", "The ip:port at which other nodes reach sfu.media_listen.")
	settings.StringSliceVar(&c.SFU.MediaAdvertise, "sfu.media_advertise", nil, "Each ip:port at which clients reach sfu.media_listen.")
	settings.BoolVar(&c.SFU.IsTCPEnabled, "sfu.media_tcp", true, "Also carry media over TCP, at the same addresses, for networks that block UDP.")
	settings.StringVar(&c.SFU.TLSListen, "sfu.tls_listen", "", "TCP address for media inside TLS, usually :443, for networks that allow nothing else. Empty turns it off.")
	settings.StringVar(&c.SFU.TLSAdvertise, "sfu.tls_advertise", "", "host:port at which clients reach sfu.tls_listen on this node. The host must match the certificate.")
	settings.StringVar(&c.SFU.TLSCertFile, "sfu.tls_cert_file", "", "Certificate chain for sfu.tls_listen, which browsers must trust.")
	settings.StringVar(&c.SFU.TLSKeyFile, "sfu.tls_key_file", "", "Private key of sfu.tls_cert_file.")
	settings.IntVar(&c.SFU.UDPBufferBytes, "sfu.udp_buffer_bytes", 4<<20, "Socket buffer of each media worker. The node warns if the kernel grants less.")
	settings.IntVar(&c.SFU.Workers, "sfu.workers", 0, "Media worker threads; 0 means one per core.")
	settings.IntVar(&c.SFU.MaxParticipants, "sfu.max_participants", 0, "Admission limit; 0 derives it from sfu.workers.")
	settings.Float64Var(&c.SFU.MaxEgressMbps, "sfu.max_egress_mbps", 0, "Limit on the node's total media egress, in Mbit/s; 0 means no limit.")
	settings.IntVar(&c.SFU.DataEntriesPerSecond, "sfu.data_entries_per_second", 2000, "Store transactions a second for data messages, over all nodes. Use the same value on each.")
	settings.IntVar(&c.SFU.DataBytesPerSecond, "sfu.data_bytes_per_second", 2_000_000, "Bytes of data messages a second that all nodes together write to the store. Further messages wait.")
	settings.StringVar(&c.SFU.ClusterListen, "sfu.cluster_listen", ":7891", "TCP address for gateways and other forwarding nodes.")
	settings.StringVar(&c.SFU.ClusterAdvertise, "sfu.cluster_advertise", "", "host:port at which other processes reach sfu.cluster_listen.")
	settings.StringVar(&c.SFU.MonitoringListen, "sfu.monitoring_listen", "127.0.0.1:7899", "HTTP address for metrics, health and status.")

	settings.StringVar(&c.Webhook.URL, "webhook.url", "", "URL to which forwarding nodes post room and member events. Empty turns webhooks off.")
	settings.StringVar(&c.Webhook.SecretFile, "webhook.secret_file", "", "File with the secret that signs each event.")
}
