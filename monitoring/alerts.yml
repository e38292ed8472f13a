# Each scrape job is one network, and its name starts with "pomona". The label `instance` names the router.
groups:
  - name: pomona
    rules:
      - alert: PomonaRouterDown
        expr: up{job=~"pomona.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: PomonaRouterNotReady
        expr: pomona_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses tunnel writes"

      # The router keeps its previous configuration, also across a restart.
      - alert: PomonaReloadFailed
        expr: pomona_config_last_reload_successful == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has refused its configuration file"

      - alert: PomonaCertificateExpiring
        expr: pomona_api_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The API certificate of {{ $labels.instance }} expires within 14 days"

      - alert: PomonaTunnelsDown
        expr: pomona_tunnels{state="down"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Down tunnels of {{ $labels.instance }}: {{ $value }}"

      # The router waits up to 15 s for a report, and the switch's lease ends 30 s after the last one.
      - alert: PomonaSwitchUnverified
        expr: pomona_switch_verified == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The switch of {{ $labels.instance }} may drop the packets of tunnels that are up"

      - alert: PomonaStandbyMissing
        expr: pomona_tunnels_without_standby > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Protected tunnels of {{ $labels.instance }} without a standby path: {{ $value }}"

      - alert: PomonaAdjacencyDown
        expr: pomona_link_up == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost {{ $labels.neighbor }} on {{ $labels.link }}"

      # The counter also sees the losses that begin and end between two scrapes. increase() extrapolates, so
      # it decides alone only across a restart.
      - alert: PomonaAdjacencyFlapping
        expr: |
          increase(pomona_adjacency_losses_total[15m]) >= 11
          and (max_over_time(pomona_adjacency_losses_total[15m]) - min_over_time(pomona_adjacency_losses_total[15m]) > 10
               or resets(pomona_adjacency_losses_total[15m]) > 0)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost more than 10 adjacencies in 15 minutes"

      - alert: PomonaLinkUnstable
        expr: pomona_link_unstable == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.link }} of {{ $labels.instance }} keeps failing, and optional moves avoid it"

      - alert: PomonaLinkTooSlow
        expr: increase(pomona_overdue_age_lists_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A link of {{ $labels.instance }} is too slow for the evidence of its tunnels"

      - alert: PomonaRouterOverloaded
        expr: increase(pomona_api_shed_requests_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests for lack of CPU time or memory"

      - alert: PomonaLoadFeedStopped
        expr: increase(pomona_load_expirations_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Loads of {{ $labels.instance }} have expired and count as 0"

      # A corrupt file is replaced before the first scrape, so the counter can start above 0.
      - alert: PomonaOutagesNotRecorded
        expr: >
          increase(pomona_outage_write_failures_total[15m]) > 0
          or (pomona_outage_write_failures_total > 0 and time() - pomona_start_timestamp_seconds < 900)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not write its outage file"

      # A copy that keeps failing is retried every 5 minutes.
      - alert: PomonaOutagesNotCopied
        expr: increase(pomona_outage_copy_failures_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot copy its outage file to a replica"

      # The repair of a router's own copy precedes its first scrape, so the counter starts above 0. After a restart, an
      # unchanged value is a new repair. last_over_time bridges failed scrapes.
      - alert: PomonaLogCopyRepaired
        expr: >
          pomona_log_repaired_copies_total > 0
          unless (pomona_log_repaired_copies_total == last_over_time(pomona_log_repaired_copies_total[6h] offset 15m)
                  unless pomona_start_timestamp_seconds != last_over_time(pomona_start_timestamp_seconds[6h] offset 15m))
        labels: {severity: warning}
        annotations:
          summary: "A copy of the saved requests of {{ $labels.instance }} was lost or damaged, and is refilled"

      - alert: PomonaReplicaQuorumLost
        expr: 2 * sum without (replica) (pomona_replica_connected * pomona_replica_caught_up) <= pomona_replicas
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no majority of its replicas"

      - alert: PomonaReplicaUnavailable
        expr: pomona_replica_connected * pomona_replica_caught_up == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} holds no current copy of the requests of {{ $labels.instance }}"

      - alert: PomonaLinkCongested
        expr: pomona_link_congested == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.link }} stays congested from {{ $labels.instance }}"

      # Routers are scraped at different times, so their digests differ while all of them keep changing.
      - alert: PomonaTopologyDisagreement
        expr: >
          count by (job) (count_values by (job) ("digest", pomona_topology_digest)) > 1
          and count by (job) (pomona_topology_digest unless (changes(pomona_topology_digest[1m]) > 0
                                                             and changes(pomona_topology_digest[1m] offset 1m) > 0))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The routers hold {{ $value }} different topologies"

      # Bandwidth records differ for as long as reservations keep changing, so this needs a quiet minute.
      - alert: PomonaDatabaseDisagreement
        expr: >
          count by (job) (count_values by (job) ("digest", pomona_database_digest)) > 1
          and time() - max by (job) (pomona_database_changed_timestamp_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The routers hold {{ $value }} different databases, and none is changing"
