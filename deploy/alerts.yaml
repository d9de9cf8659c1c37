# Prometheus alerting rules. docs/operations.md says what to do about each.
groups:
  - name: steadycall
    rules:
      - alert: SteadycallProcessDown
        expr: up{job="steadycall"} == 0 or steadycall_healthy == 0
        for: 1m
        labels: {severity: warning}
      - alert: SteadycallNodeNotReady
        expr: steadycall_ready == 0 and steadycall_sfu_draining == 0
        for: 2m
        labels: {severity: warning}
      - alert: SteadycallLostNodeNotRetired
        expr: max by (node, address, node_zone) (steadycall_gateway_lost_node) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} does not answer. If it has ended permanently, run `steadycall admin retire {{ $labels.address }}`.
      - alert: SteadycallRegionConflict
        expr: max(steadycall_gateway_region_conflict) == 1
        for: 10m
        labels: {severity: warning}
      - alert: SteadycallGatewayNotReady
        expr: steadycall_ready == 0 and steadycall_gateway_nodes
        for: 2m
        labels: {severity: warning}
      - alert: SteadycallStoreUnavailable
        expr: max(steadycall_store_reachable) == 0 or max(steadycall_store_reachable and steadycall_sfu_draining) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node has a working store. After a power loss it awaits every member. If one will not return, run `steadycall store` with an empty data directory at its address.
      - alert: SteadycallUndatedTokensRefused
        expr: sum(increase(steadycall_sfu_undated_tokens_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: The store has lost its revocations, so tokens without `iat` are refused. Sign them with `iat`, or run `steadycall admin accept-earlier-tokens`.
      - alert: SteadycallGenerationWaiting
        expr: max(steadycall_generation_waiting) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The store may have lost data, and all joins wait. `steadycall admin generation` names the missing nodes. If they have ended, run `steadycall admin open-generation`.
      - alert: SteadycallStoreUnreachable
        expr: steadycall_store_reachable == 0 and on () max(steadycall_store_reachable) == 1
        for: 2m
        labels: {severity: warning}
      - alert: SteadycallStoreWithoutRedundancy
        # Fewer ready members than one beyond a majority: 3 of 3, or 4 of 5. A member that is down exports no size.
        expr: >-
          (count(steadycall_ready == 1 and steadycall_store_voters) or vector(0))
          < floor((max(steadycall_store_members) or max(last_over_time(steadycall_store_members[1h]))) / 2) + 2
        for: 2m
        labels: {severity: critical}
      - alert: SteadycallStoreFull
        expr: sum(increase(steadycall_store_failed_writes_total{cause="no_space"}[5m])) > 0
        labels: {severity: critical}
      # Three quarters of the embedded store's quota.
      - alert: SteadycallStoreNearlyFull
        expr: max(steadycall_store_database_bytes) > 6 * 1024^3
        for: 10m
        labels: {severity: warning}
      - alert: SteadycallStoreDiskSlow
        expr: histogram_quantile(0.99, rate(etcd_disk_wal_fsync_duration_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
      - alert: SteadycallJoinsRefused
        expr: sum(increase(steadycall_gateway_errors_total{code="no-capacity"}[5m])) > 0 or sum(increase(steadycall_sfu_refusals_total[5m])) > 10
        labels: {severity: critical}
      - alert: SteadycallCapacityLow
        # A node that is down exports no capacity. If none exports any, the gateways' count of nodes decides, and without gateways the capacity is 0 for a day.
        expr: >-
          sum(steadycall_sfu_free_participants) < 0.2 * sum(steadycall_sfu_capacity_participants)
          or (
            sum(steadycall_sfu_capacity_participants) or max(steadycall_gateway_nodes)
            or 0 * max(last_over_time(steadycall_sfu_capacity_participants[1d]))
          ) == 0
        for: 10m
        labels: {severity: warning}
      - alert: SteadycallCallsUnprotected
        expr: sum(steadycall_sfu_protected_participants) < 0.95 * sum(steadycall_sfu_media_participants)
        for: 5m
        labels: {severity: warning}
      - alert: SteadycallRepeatedTakeovers
        expr: sum(increase(steadycall_sfu_takeovers_total[2m])) > 0
        for: 10m
        labels: {severity: warning}
      - alert: SteadycallNodeOverloaded
        expr: steadycall_sfu_shedding_level >= 1
        for: 5m
        labels: {severity: warning}
      - alert: SteadycallSocketOverflow
        expr: rate(steadycall_sfu_dropped_packets_total{cause="socket_overflow"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
      - alert: SteadycallRelayUnreachable
        expr: steadycall_sfu_relay_unreachable_peers > 0
        for: 1m
        labels: {severity: warning}
      - alert: SteadycallSectionsUnreachable
        expr: rate(steadycall_sfu_forwarding_events_total{kind="overdue_section_reports"}[2m]) > 0
        for: 3m
        labels: {severity: critical}
      - alert: SteadycallWebhooksDropped
        expr: increase(steadycall_webhook_events_total{outcome="dropped"}[10m]) > 0
        labels: {severity: warning}
      - alert: SteadycallCertificateExpiring
        expr: steadycall_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
      - alert: SteadycallPublicCertificateExpiring
        expr: steadycall_public_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
