# The cheapest settings found for LiveKit 1.13.5. They keep it on loopback, with no STUN server.
port: 17880
bind_addresses: [127.0.0.1]
logging: {level: error}
rtc:
  # On one port, its quality collapsed at 150 participants.
  udp_port: 17882-17897
  batch_io: {batch_size: 128, max_flush_interval: 2ms}
  tcp_port: 0
  node_ip: 127.0.0.1
  use_external_ip: false
  use_ice_lite: true
  enable_loopback_candidate: true
  ips: {includes: [127.0.0.1/32]}
  stun_servers: ["127.0.0.1:17882"]
