# One file configures every role. A commented key shows its default, or an example
# if it has none. Relative paths are relative to this file.
#
# A flag (--sfu.media-listen) overrides an environment variable
# (STEADYCALL_SFU_MEDIA_LISTEN), which overrides this file. 'steadycall config ROLE'
# checks the result and prints it.

# These differ between hosts, so they are best set in the environment.
node:
  # The address of this host. With the port of a listen key, it is the default of the matching advertise key.
  # ip: 10.0.0.11
  # A room's first standby is in another zone than its owner whenever a node is up there.
  # Above about 60 nodes, only those of the owner's cell count (docs/internals.md).
  # zone: rack-a
  # Rooms are placed in the region that is nearest to their members. Set it on every forwarding
  # node and gateway, or on none. Each zone lies in one region.
  # region: eu
  # The default is the host name.
  # name: media-01

log:
  # level: info   # debug, info, warn or error
  # format: text  # text or json

# 'steadycall keygen secrets' writes these files. No role starts without them.
secrets:
  # ca.crt, and ROLE.crt and ROLE.key for the roles of this host.
  tls_directory: secrets
  # The first key signs and all verify. A file's name without its extension is the key ID.
  token_key_files: [secrets/token-1.key]

store:
  # Every member: three or five. The list must be the same on all members.
  endpoints: [10.0.0.11:7870, 10.0.0.12:7870, 10.0.0.13:7870]
  data_directory: /var/lib/steadycall
  # Set this on gateways and nodes once the cluster has run. An empty store is then a loss, and never a first installation.
  # expects_data: false
  # A member also uses the next two ports, for its peers.
  # listen: ":7870"
  # This member's entry in endpoints.
  # advertise: 10.0.0.11:7870
  # monitoring_listen: 127.0.0.1:7879

  # To use an external etcd cluster, list it in endpoints, set these, and run no store role.
  # external_ca_file: etcd/ca.crt
  # external_cert_file: etcd/client.crt
  # external_key_file: etcd/client.key

gateway:
  # Signalling, the meeting page and the server API.
  # listen: ":7880"
  # Browsers allow a camera only over HTTPS. Set these, or terminate TLS in a proxy.
  # tls_cert_file: public/meet.crt
  # tls_key_file: public/meet.key
  # max_connections: 50000
  # For the forwarding nodes.
  # cluster_listen: ":7881"
  # cluster_advertise: 10.0.0.11:7881
  # monitoring_listen: 127.0.0.1:7889

sfu:
  # media_listen: ":7890"
  # Where clients reach media_listen. List the outside and the inside address of a node behind NAT.
  # media_advertise: [203.0.113.7:40000, 10.0.0.11:7890]
  # Where other nodes reach media_listen over UDP, for rooms that span nodes.
  # relay_advertise: 10.0.0.11:7890
  # Also carry media over TCP at those addresses, for networks that block UDP.
  # media_tcp: true

  # Media inside TLS, for networks that allow only HTTPS. Each node needs a name of its own.
  # tls_listen: ":443"
  # tls_advertise: media-01.example.com:443
  # tls_cert_file: public/media.crt
  # tls_key_file: public/media.key

  # workers: 0           # 0 is one for each core
  # max_participants: 0  # 0 derives the admission limit from workers
  # max_egress_mbps: 0   # 0 is no limit
  # The store budget for data messages, over all nodes. Use the same values on each.
  # data_entries_per_second: 2000
  # data_bytes_per_second: 2000000
  # The kernel grants at most net.core.rmem_max and net.core.wmem_max.
  # udp_buffer_bytes: 4194304

  # For gateways and the other forwarding nodes.
  # cluster_listen: ":7891"
  # cluster_advertise: 10.0.0.11:7891
  # monitoring_listen: 127.0.0.1:7899

# Room and member events, posted by the forwarding nodes.
webhook:
  # url: https://app.example.com/steadycall-events
  # 'steadycall keygen --secret secrets/webhook.key' writes one.
  # secret_file: secrets/webhook.key
