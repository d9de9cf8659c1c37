# Tests of deploy/alerts.yaml, for `promtool test rules`. Each lists every alert that fires after 20 minutes.
rule_files: [../deploy/alerts.yaml]
tests:
  - name: healthy cluster with a signalling-only member
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="0"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="0"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="0"}', values: 3x20}
      - {series: 'steadycall_ready{instance="1"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="1"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="1"}', values: 3x20}
      - {series: 'steadycall_ready{instance="2"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="2"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="2"}', values: 3x20}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{le="0.032"}', values: 0+100x20}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{le="0.128"}', values: 0+100x20}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{le="+Inf"}', values: 0+100x20}
      - {series: 'up{job="steadycall"}', values: 1x20}
      - {series: 'steadycall_healthy{instance="a"}', values: 1x20}
      - {series: 'steadycall_ready{instance="a"}', values: 1x20}
      - {series: 'steadycall_store_reachable{instance="a"}', values: 1x20}
      - {series: 'steadycall_store_failed_writes_total{instance="a",cause="no_space"}', values: 4x20}
      - {series: 'steadycall_store_failed_writes_total{instance="a",cause="other"}', values: 0+1x20}
      - {series: 'steadycall_sfu_participants{instance="a"}', values: 6x20}
      - {series: 'steadycall_sfu_media_participants{instance="a"}', values: 5x20}
      - {series: 'steadycall_sfu_protected_participants{instance="a"}', values: 5x20}
      - {series: 'steadycall_sfu_capacity_participants{instance="a"}', values: 100x20}
      - {series: 'steadycall_sfu_free_participants{instance="a"}', values: 20x20}
      - {series: 'steadycall_sfu_refusals_total{instance="a"}', values: 50x20}
      - {series: 'steadycall_gateway_errors_total{instance="a",code="no-capacity"}', values: 3x20}
      - {series: 'steadycall_sfu_takeovers_total{instance="a"}', values: 0x14 9x5}
      - {series: 'steadycall_sfu_shedding_level{instance="a"}', values: 0x20}
      - {series: 'steadycall_sfu_dropped_packets_total{instance="a",cause="socket_overflow"}', values: 7x20}
      - {series: 'steadycall_webhook_events_total{instance="a",outcome="dropped"}', values: 2x20}
      - {series: 'steadycall_certificate_expiry_timestamp_seconds{instance="a"}', values: 3000000x20}
      - {series: 'steadycall_public_certificate_expiry_timestamp_seconds{instance="a"}', values: 3000000x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
  - name: lost node that is not retired
    interval: 1m
    input_series:
      - {series: 'steadycall_gateway_lost_node{instance="a",node="sfu-1",address="10.0.0.1:7881",node_zone="east"}', values: 1x20}
      - {series: 'steadycall_gateway_lost_node{instance="b",node="sfu-1",address="10.0.0.1:7881",node_zone="east"}', values: 1x20}
      - {series: 'steadycall_gateway_lost_node{instance="a",node="sfu-2",address="10.0.0.2:7881",node_zone="east"}', values: 1x10 stale}
    promql_expr_test:
      - expr: group by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SteadycallLostNodeNotRetired",node="sfu-1"}', value: 1}
  - name: contradictory region settings
    interval: 1m
    input_series:
      - {series: 'steadycall_gateway_region_conflict{instance="a"}', values: 1x20}
      - {series: 'steadycall_gateway_region_conflict{instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SteadycallRegionConflict"}', value: 1}
  - name: waiting generation
    interval: 1m
    input_series:
      - {series: 'steadycall_generation_waiting{instance="a"}', values: 0x10 1x10}
      - {series: 'steadycall_generation_waiting{instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SteadycallGenerationWaiting"}', value: 1}
  - name: external etcd
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="a"}', values: 1x20}
      - {series: 'steadycall_store_reachable{instance="a"}', values: 1x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
  - name: four of five store members
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="0"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="0"}', values: 5x20}
      - {series: 'steadycall_store_members{instance="0"}', values: 5x20}
      - {series: 'steadycall_ready{instance="1"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="1"}', values: 5x20}
      - {series: 'steadycall_store_members{instance="1"}', values: 5x20}
      - {series: 'steadycall_ready{instance="2"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="2"}', values: 5x20}
      - {series: 'steadycall_store_members{instance="2"}', values: 5x20}
      - {series: 'steadycall_ready{instance="3"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="3"}', values: 5x20}
      - {series: 'steadycall_store_members{instance="3"}', values: 5x20}
      - {series: 'steadycall_ready{instance="4"}', values: 1x5 stale}
      - {series: 'steadycall_store_voters{instance="4"}', values: 5x5 stale}
      - {series: 'steadycall_store_members{instance="4"}', values: 5x5 stale}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
  - name: 2 of 3 store members, the others down
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="0"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="0"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="0"}', values: 3x20}
      - {series: 'steadycall_ready{instance="1"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="1"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="1"}', values: 3x20}
      - {series: 'steadycall_ready{instance="2"}', values: 1x5 stale}
      - {series: 'steadycall_store_voters{instance="2"}', values: 3x5 stale}
      - {series: 'steadycall_store_members{instance="2"}', values: 3x5 stale}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreWithoutRedundancy"}', value: 1}]
  - name: 3 of 5 store members, the others down
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="0"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="0"}', values: 5x20}
      - {series: 'steadycall_store_members{instance="0"}', values: 5x20}
      - {series: 'steadycall_ready{instance="1"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="1"}', values: 5x20}
      - {series: 'steadycall_store_members{instance="1"}', values: 5x20}
      - {series: 'steadycall_ready{instance="2"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="2"}', values: 5x20}
      - {series: 'steadycall_store_members{instance="2"}', values: 5x20}
      - {series: 'steadycall_ready{instance="3"}', values: 1x5 stale}
      - {series: 'steadycall_store_voters{instance="3"}', values: 5x5 stale}
      - {series: 'steadycall_store_members{instance="3"}', values: 5x5 stale}
      - {series: 'steadycall_ready{instance="4"}', values: 1x5 stale}
      - {series: 'steadycall_store_voters{instance="4"}', values: 5x5 stale}
      - {series: 'steadycall_store_members{instance="4"}', values: 5x5 stale}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreWithoutRedundancy"}', value: 1}]
  - name: 3 voters of 5 store members, the others down
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="0"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="0"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="0"}', values: 5x20}
      - {series: 'steadycall_ready{instance="1"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="1"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="1"}', values: 5x20}
      - {series: 'steadycall_ready{instance="2"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="2"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="2"}', values: 5x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreWithoutRedundancy"}', value: 1}]
  - name: 3 voters of 5 store members, the others waiting
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="0"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="0"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="0"}', values: 5x20}
      - {series: 'steadycall_ready{instance="1"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="1"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="1"}', values: 5x20}
      - {series: 'steadycall_ready{instance="2"}', values: 1x20}
      - {series: 'steadycall_store_voters{instance="2"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="2"}', values: 5x20}
      - {series: 'steadycall_ready{instance="3"}', values: 0x20}
      - {series: 'steadycall_store_voters{instance="3"}', values: 0x20}
      - {series: 'steadycall_store_members{instance="3"}', values: 5x20}
      - {series: 'steadycall_ready{instance="4"}', values: 0x20}
      - {series: 'steadycall_store_voters{instance="4"}', values: 0x20}
      - {series: 'steadycall_store_members{instance="4"}', values: 5x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreWithoutRedundancy"}', value: 1}]
  - name: 0 of 3 store members, the others not ready
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="0"}', values: 0x20}
      - {series: 'steadycall_store_voters{instance="0"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="0"}', values: 3x20}
      - {series: 'steadycall_ready{instance="1"}', values: 0x20}
      - {series: 'steadycall_store_voters{instance="1"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="1"}', values: 3x20}
      - {series: 'steadycall_ready{instance="2"}', values: 0x20}
      - {series: 'steadycall_store_voters{instance="2"}', values: 3x20}
      - {series: 'steadycall_store_members{instance="2"}', values: 3x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreWithoutRedundancy"}', value: 1}]
  - name: 0 of 3 store members, the others down
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="0"}', values: 1x5 stale}
      - {series: 'steadycall_store_voters{instance="0"}', values: 3x5 stale}
      - {series: 'steadycall_store_members{instance="0"}', values: 3x5 stale}
      - {series: 'steadycall_ready{instance="1"}', values: 1x5 stale}
      - {series: 'steadycall_store_voters{instance="1"}', values: 3x5 stale}
      - {series: 'steadycall_store_members{instance="1"}', values: 3x5 stale}
      - {series: 'steadycall_ready{instance="2"}', values: 1x5 stale}
      - {series: 'steadycall_store_voters{instance="2"}', values: 3x5 stale}
      - {series: 'steadycall_store_members{instance="2"}', values: 3x5 stale}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreWithoutRedundancy"}', value: 1}]
  - name: process gone
    interval: 1m
    input_series:
      - {series: 'up{job="steadycall"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallProcessDown"}', value: 1}]
  - name: process hung
    interval: 1m
    input_series:
      - {series: 'steadycall_healthy{instance="a"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallProcessDown"}', value: 1}]
  - name: undated tokens are refused
    interval: 1m
    input_series:
      - {series: 'steadycall_sfu_undated_tokens_total{instance="a"}', values: 0x15 1x5}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallUndatedTokensRefused"}', value: 1}]
  - name: no quorum
    interval: 1m
    input_series:
      - {series: 'steadycall_store_reachable{instance="a"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreUnavailable"}', value: 1}]
  - name: no forwarding node reaches the store
    interval: 1m
    input_series:
      - {series: 'steadycall_store_reachable{instance="node"}', values: 0x20}
      - {series: 'steadycall_sfu_draining{instance="node"}', values: 0x20}
      - {series: 'steadycall_store_reachable{instance="gateway"}', values: 1x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreUnavailable"}', value: 1}, {labels: '{alertname="SteadycallStoreUnreachable"}', value: 1}]
  - name: one gateway does not reach the store
    interval: 1m
    input_series:
      - {series: 'steadycall_store_reachable{instance="node"}', values: 1x20}
      - {series: 'steadycall_sfu_draining{instance="node"}', values: 0x20}
      - {series: 'steadycall_store_reachable{instance="gateway"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreUnreachable"}', value: 1}]
  - name: slow disk
    interval: 1m
    input_series:
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{le="0.032"}', values: 0+90x20}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{le="0.128"}', values: 0+100x20}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{le="+Inf"}', values: 0+100x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreDiskSlow"}', value: 1}]
  - name: refused join
    interval: 1m
    input_series:
      - {series: 'steadycall_gateway_errors_total{instance="a",code="no-capacity"}', values: 0x17 1x2}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallJoinsRefused"}', value: 1}]
  - name: node that is not ready, beside a drained one
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="a"}', values: 0x20}
      - {series: 'steadycall_sfu_draining{instance="a"}', values: 0x20}
      - {series: 'steadycall_ready{instance="b"}', values: 0x20}
      - {series: 'steadycall_sfu_draining{instance="b"}', values: 1x20}
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallNodeNotReady",instance="a"}', value: 1}]
  - name: gateway that is not ready, beside a ready one
    interval: 1m
    input_series:
      - {series: 'steadycall_ready{instance="a"}', values: 0x20}
      - {series: 'steadycall_gateway_nodes{instance="a"}', values: 0x20}
      - {series: 'steadycall_ready{instance="b"}', values: 1x20}
      - {series: 'steadycall_gateway_nodes{instance="b"}', values: 3x20}
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallGatewayNotReady",instance="a"}', value: 1}]
  - name: every node is drained
    interval: 1m
    input_series:
      - {series: 'steadycall_sfu_draining{instance="a"}', values: 1x20}
      - {series: 'steadycall_sfu_capacity_participants{instance="a"}', values: 0x20}
      - {series: 'steadycall_sfu_free_participants{instance="a"}', values: 0x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallCapacityLow"}', value: 1}]
  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'up{job="steadycall",instance="a"}', values: 1x4 0x15}
      - {series: 'steadycall_sfu_capacity_participants{instance="a"}', values: 100x4 stale}
      - {series: 'steadycall_sfu_free_participants{instance="a"}', values: 100x4 stale}
      - {series: 'up{job="steadycall",instance="b"}', values: 1x20}
      - {series: 'steadycall_gateway_nodes{instance="b"}', values: 1x4 0x15}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallCapacityLow"}', value: 1}, {labels: '{alertname="SteadycallProcessDown"}', value: 1}]
  - name: every node and gateway is down
    interval: 1m
    input_series:
      - {series: 'steadycall_sfu_capacity_participants{instance="a"}', values: 100x4 stale}
      - {series: 'steadycall_sfu_free_participants{instance="a"}', values: 100x4 stale}
      - {series: 'steadycall_gateway_nodes{instance="b"}', values: 1x4 stale}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallCapacityLow"}', value: 1}]
  - name: no node is scraped, but a gateway reaches some
    interval: 1m
    input_series:
      - {series: 'up{job="steadycall",instance="a"}', values: 0x20}
      - {series: 'up{job="steadycall",instance="b"}', values: 1x20}
      - {series: 'steadycall_gateway_nodes{instance="b"}', values: 1x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallProcessDown"}', value: 1}]
  - name: low capacity
    interval: 1m
    input_series:
      - {series: 'steadycall_sfu_capacity_participants{instance="a"}', values: 100x20}
      - {series: 'steadycall_sfu_free_participants{instance="a"}', values: 19x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallCapacityLow"}', value: 1}]
  - name: unprotected member
    interval: 1m
    input_series:
      - {series: 'steadycall_sfu_media_participants{instance="a"}', values: 6x20}
      - {series: 'steadycall_sfu_protected_participants{instance="a"}', values: 5x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallCallsUnprotected"}', value: 1}]
  - name: takeovers
    interval: 1m
    input_series:
      - {series: 'steadycall_sfu_takeovers_total{instance="a"}', values: 0+1x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallRepeatedTakeovers"}', value: 1}]
  - name: shedding
    interval: 1m
    input_series:
      - {series: 'steadycall_sfu_shedding_level{instance="a"}', values: 1x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallNodeOverloaded"}', value: 1}]
  - name: socket overflow
    interval: 1m
    input_series:
      - {series: 'steadycall_sfu_dropped_packets_total{instance="a",cause="socket_overflow"}', values: 0+100x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallSocketOverflow"}', value: 1}]
  - name: blocked relay
    interval: 1m
    input_series:
      - {series: 'steadycall_sfu_forwarding_events_total{instance="a",kind="overdue_section_reports"}', values: 0+1200x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallSectionsUnreachable"}', value: 1}]
  - name: unreachable relay address
    interval: 1m
    input_series:
      - {series: 'steadycall_sfu_relay_unreachable_peers{instance="a"}', values: 0x15 2x4}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallRelayUnreachable"}', value: 1}]
  - name: dropped webhook
    interval: 1m
    input_series:
      - {series: 'steadycall_webhook_events_total{instance="a",outcome="dropped"}', values: 0x15 1x4}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallWebhooksDropped"}', value: 1}]
  - name: store over its quota
    interval: 1m
    input_series:
      - {series: 'steadycall_store_failed_writes_total{instance="a",cause="no_space"}', values: 0x17 4x2}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreFull"}', value: 1}]
  - name: store near its quota
    interval: 1m
    input_series:
      - {series: 'steadycall_store_database_bytes{instance="a"}', values: 6000000000x7 7000000000x12}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallStoreNearlyFull"}', value: 1}]
  - name: cluster certificate
    interval: 1m
    input_series:
      - {series: 'steadycall_certificate_expiry_timestamp_seconds{instance="a"}', values: 2000000x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallCertificateExpiring"}', value: 1}]
  - name: public certificate
    interval: 1m
    input_series:
      - {series: 'steadycall_public_certificate_expiry_timestamp_seconds{instance="a"}', values: 2000000x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SteadycallPublicCertificateExpiring"}', value: 1}]
