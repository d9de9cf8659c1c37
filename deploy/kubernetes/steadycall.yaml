log:
  format: json
secrets:
  tls_directory: /etc/steadycall/secrets
  token_key_files: [/etc/steadycall/secrets/token-1.key]
store:
  endpoints: [store-0.store:7870, store-1.store:7870, store-2.store:7870]
  data_directory: /var/lib/steadycall
  monitoring_listen: ":7879"
gateway:
  monitoring_listen: ":7889"
sfu:
  # On the host's network: firewall this port, and cluster_listen, from the internet.
  monitoring_listen: ":7899"
