# For `promtool test rules`. In each test, r1 has the fault, and r2 is healthy or has it only briefly.
rule_files: [../../monitoring/alerts.yml]
evaluation_interval: 15s

tests:
  - name: a router that does not answer, or is not ready
    interval: 15s
    input_series:
      - {series: 'up{job="pomona", instance="r1"}', values: 0x8}
      - {series: 'up{job="pomona", instance="r2"}', values: 1 1 0 0 1x4}
      - {series: 'up{job="node", instance="r2"}', values: 0x8}
      - {series: 'pomona_ready{instance="r1"}', values: 0x8}
      - {series: 'pomona_ready{instance="r2"}', values: 1 1 1 0 0 1x3}
    alert_rule_test:
      - alertname: PomonaRouterDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, job: pomona, instance: r1}
            exp_annotations: {summary: r1 does not answer}
      - alertname: PomonaRouterNotReady
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: r1}
            exp_annotations: {summary: r1 refuses tunnel writes}

  - name: a refused reload, and a certificate near its expiry
    interval: 15s
    input_series:
      - {series: 'pomona_config_last_reload_successful{instance="r1"}', values: 0x8}
      - {series: 'pomona_config_last_reload_successful{instance="r2"}', values: 1 1 0 1x5}
      - {series: 'pomona_api_certificate_expiry_timestamp_seconds{instance="r1"}', values: 86400x8}
      - {series: 'pomona_api_certificate_expiry_timestamp_seconds{instance="r2"}', values: 8640000x8}
    alert_rule_test:
      - alertname: PomonaReloadFailed
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: r1 has refused its configuration file}
      - alertname: PomonaCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: The API certificate of r1 expires within 14 days}

  - name: tunnels that stay down
    interval: 15s
    input_series:
      - {series: 'pomona_tunnels{instance="r1", state="down"}', values: 3x4}
      - {series: 'pomona_tunnels{instance="r2", state="down"}', values: 0 0 40 0 0}
      - {series: 'pomona_tunnels{instance="r2", state="up"}', values: 60x4}
    alert_rule_test:
      - alertname: PomonaTunnelsDown
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: critical, instance: r1, state: down}
            exp_annotations: {summary: "Down tunnels of r1: 3"}

  - name: a switch that stays unverified, and one that restarts
    interval: 15s
    input_series:
      - {series: 'pomona_switch_verified{instance="r1"}', values: 1 0 0}
      - {series: 'pomona_switch_verified{instance="r2"}', values: 1 0 1}
    alert_rule_test:
      - alertname: PomonaSwitchUnverified
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: critical, instance: r1}
            exp_annotations: {summary: "The switch of r1 may drop the packets of tunnels that are up"}

  - name: a standby path that stays missing
    interval: 15s
    input_series:
      - {series: 'pomona_tunnels_without_standby{instance="r1"}', values: 2x6}
      - {series: 'pomona_tunnels_without_standby{instance="r2"}', values: 0 0 0 40 40 0 0}
    alert_rule_test:
      - alertname: PomonaStandbyMissing
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: "Protected tunnels of r1 without a standby path: 2"}

  - name: an adjacency that stays down, and one that flaps between scrapes
    interval: 15s
    input_series:
      - {series: 'pomona_link_up{instance="r1", link="r1_r3", neighbor="r3"}', values: 0x60}
      - {series: 'pomona_link_up{instance="r2", link="r2_r3", neighbor="r3"}', values: 1 1 0 1x57}
      - {series: 'pomona_adjacency_losses_total{instance="r1"}', values: 0+1x60}
      - {series: 'pomona_adjacency_losses_total{instance="r2"}', values: 0 0 4x58}
    alert_rule_test:
      - alertname: PomonaAdjacencyDown
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1, link: r1_r3, neighbor: r3}
            exp_annotations: {summary: r1 has lost r3 on r1_r3}
      - alertname: PomonaAdjacencyFlapping
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: r1 has lost more than 10 adjacencies in 15 minutes}

  - name: 10 lost adjacencies are no flapping and 11 are, also across a restart and in a new series
    interval: 15s
    input_series:
      - {series: 'pomona_adjacency_losses_total{instance="ten"}', values: 5x30 15x30}
      - {series: 'pomona_adjacency_losses_total{instance="ten_restarted"}', values: 50x20 55x20 0x5 5x20}
      - {series: 'pomona_adjacency_losses_total{instance="ten_new"}', values: _x58 20 20 30}
      - {series: 'pomona_adjacency_losses_total{instance="eleven"}', values: 5x30 16x30}
      - {series: 'pomona_adjacency_losses_total{instance="eleven_restarted"}', values: 0x20 6x20 0x5 5x20}
    alert_rule_test:
      - alertname: PomonaAdjacencyFlapping
        eval_time: 15m7s
        exp_alerts:
          - exp_labels: {severity: warning, instance: eleven}
            exp_annotations: {summary: eleven has lost more than 10 adjacencies in 15 minutes}
          - exp_labels: {severity: warning, instance: eleven_restarted}
            exp_annotations: {summary: eleven_restarted has lost more than 10 adjacencies in 15 minutes}

  - name: a link that keeps failing, and a load feed that stops
    interval: 1m
    input_series:
      - {series: 'pomona_link_unstable{instance="r1", link="r1_r3"}', values: 0 0 1}
      - {series: 'pomona_link_unstable{instance="r2", link="r2_r3"}', values: 0 0 0}
      - {series: 'pomona_load_expirations_total{instance="r1"}', values: 0 0 4}
      - {series: 'pomona_load_expirations_total{instance="r2"}', values: 4 4 4}
    alert_rule_test:
      - alertname: PomonaLinkUnstable
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1, link: r1_r3}
            exp_annotations: {summary: "r1_r3 of r1 keeps failing, and optional moves avoid it"}
      - alertname: PomonaLoadFeedStopped
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: Loads of r1 have expired and count as 0}

  - name: a repaired copy is reported for 15 minutes
    interval: 1m
    input_series:
      - {series: 'pomona_log_repaired_copies_total{instance="r1"}', values: 0x10 1x10}
      - {series: 'pomona_log_repaired_copies_total{instance="r2"}', values: 1x20}
    alert_rule_test:
      - alertname: PomonaLogCopyRepaired
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: "A copy of the saved requests of r1 was lost or damaged, and is refilled"}

  - name: an outage file that cannot be written
    interval: 1m
    input_series:
      - {series: 'pomona_outage_write_failures_total{instance="r1"}', values: 0 0 4}
      - {series: 'pomona_outage_write_failures_total{instance="r2"}', values: 4 4 4}
    alert_rule_test:
      - alertname: PomonaOutagesNotRecorded
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: r1 could not write its outage file}

  - name: an outage copy that keeps failing
    interval: 1m
    input_series:
      - {series: 'pomona_outage_copy_failures_total{instance="r1"}', values: 0+1x20}
      - {series: 'pomona_outage_copy_failures_total{instance="r2"}', values: 0 1x19}
    alert_rule_test:
      - alertname: PomonaOutagesNotCopied
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: r1 cannot copy its outage file to a replica}

  - name: an outage file that was replaced before the first scrape
    interval: 1m
    input_series:
      - {series: 'pomona_outage_write_failures_total{instance="r1"}', values: 1x20}
      - {series: 'pomona_start_timestamp_seconds{instance="r1"}', values: 0x20}
    alert_rule_test:
      - alertname: PomonaOutagesNotRecorded
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: r1 could not write its outage file}
      - alertname: PomonaOutagesNotRecorded
        eval_time: 20m
        exp_alerts: []

  - name: failed scrapes do not report an earlier repair again
    interval: 1m
    input_series:
      - {series: 'pomona_log_repaired_copies_total{instance="r1"}', values: 1x19 stale _x9 1x20}
      - {series: 'pomona_start_timestamp_seconds{instance="r1"}', values: 0x19 stale _x9 0x20}
    alert_rule_test:
      - {alertname: PomonaLogCopyRepaired, eval_time: 40m, exp_alerts: []}

  - name: a copy that is repaired at two starts is reported both times
    interval: 1m
    input_series:
      - {series: 'pomona_log_repaired_copies_total{instance="r1"}', values: 1x50}
      - {series: 'pomona_start_timestamp_seconds{instance="r1"}', values: 0x29 1800x20}
    alert_rule_test:
      - {alertname: PomonaLogCopyRepaired, eval_time: 20m, exp_alerts: []}
      - alertname: PomonaLogCopyRepaired
        eval_time: 31m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: "A copy of the saved requests of r1 was lost or damaged, and is refilled"}
      - {alertname: PomonaLogCopyRepaired, eval_time: 50m, exp_alerts: []}

  - name: a link that is too slow, and a router that keeps shedding load
    interval: 1m
    input_series:
      - {series: 'pomona_overdue_age_lists_total{instance="r1"}', values: 0 0 4}
      - {series: 'pomona_overdue_age_lists_total{instance="r2"}', values: 4 4 4}
      - {series: 'pomona_api_shed_requests_total{instance="r1"}', values: 0+5x12}
      - {series: 'pomona_api_shed_requests_total{instance="r2"}', values: 0 5+0x11}
    alert_rule_test:
      - alertname: PomonaLinkTooSlow
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: A link of r1 is too slow for the evidence of its tunnels}
      - alertname: PomonaRouterOverloaded
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1}
            exp_annotations: {summary: r1 refuses requests for lack of CPU time or memory}

  - name: two of three replicas are a quorum, and a router without replicas needs none
    interval: 1m
    input_series:
      - {series: 'pomona_replicas{instance="r1"}', values: 3x10}
      - {series: 'pomona_replica_connected{instance="r1", replica="a"}', values: 1x10}
      - {series: 'pomona_replica_connected{instance="r1", replica="b"}', values: 1x10}
      - {series: 'pomona_replica_connected{instance="r1", replica="c"}', values: 0x10}
      - {series: 'pomona_replica_caught_up{instance="r1", replica="a"}', values: 1x10}
      - {series: 'pomona_replica_caught_up{instance="r1", replica="b"}', values: 1 1 1 0 0 0 1x4}
      - {series: 'pomona_replica_caught_up{instance="r1", replica="c"}', values: 1x10}
      - {series: 'pomona_replicas{instance="r2"}', values: 0x10}
    alert_rule_test:
      - {alertname: PomonaReplicaQuorumLost, eval_time: 2m, exp_alerts: []}
      - alertname: PomonaReplicaQuorumLost
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, instance: r1}
            exp_annotations: {summary: r1 has no majority of its replicas}
      - alertname: PomonaReplicaUnavailable
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1, replica: c}
            exp_annotations: {summary: c holds no current copy of the requests of r1}

  - name: congestion that steering does not relieve
    interval: 1m
    input_series:
      - {series: 'pomona_link_congested{instance="r1", link="r1_r2"}', values: 1 1 1}
      - {series: 'pomona_link_congested{instance="r2", link="r1_r2"}', values: 0 0 1}
    alert_rule_test:
      - alertname: PomonaLinkCongested
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: r1, link: r1_r2}
            exp_annotations: {summary: r1_r2 stays congested from r1}

  - name: topologies are compared within one network
    interval: 1m
    input_series:
      - {series: 'pomona_topology_digest{job="pomona", instance="r1"}', values: 281474976710654x3}
      - {series: 'pomona_topology_digest{job="pomona", instance="r2"}', values: 281474976710655x3}
      - {series: 'pomona_topology_digest{job="pomona-lab", instance="r1"}', values: 7x3}
      - {series: 'pomona_topology_digest{job="pomona-lab", instance="r2"}', values: 7x3}
    alert_rule_test:
      - alertname: PomonaTopologyDisagreement
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: pomona}
            exp_annotations: {summary: The routers hold 2 different topologies}

  - name: topologies may differ while all of them change
    interval: 15s
    input_series:
      - {series: 'pomona_topology_digest{job="pomona", instance="r1"}', values: 0+2x40}
      - {series: 'pomona_topology_digest{job="pomona", instance="r2"}', values: 1+2x20 41x20}
    alert_rule_test:
      - {alertname: PomonaTopologyDisagreement, eval_time: 5m, exp_alerts: []}
      - alertname: PomonaTopologyDisagreement
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, job: pomona}
            exp_annotations: {summary: The routers hold 2 different topologies}

  - name: databases may differ while they change
    interval: 1m
    input_series:
      - {series: 'pomona_database_digest{job="pomona", instance="r1"}', values: 1x10}
      - {series: 'pomona_database_digest{job="pomona", instance="r2"}', values: 2x10}
      - {series: 'pomona_database_changed_timestamp_seconds{job="pomona", instance="r1"}', values: 0x10}
      - {series: 'pomona_database_changed_timestamp_seconds{job="pomona", instance="r2"}', values: 0+60x5 300x4}
    alert_rule_test:
      - {alertname: PomonaDatabaseDisagreement, eval_time: 5m, exp_alerts: []}
      - alertname: PomonaDatabaseDisagreement
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: pomona}
            exp_annotations: {summary: "The routers hold 2 different databases, and none is changing"}
