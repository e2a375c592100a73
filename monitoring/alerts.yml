# docs/monitoring.md says what to do about each alert.
groups:
  - name: skylease
    rules:
      - alert: SkyleaseLauncherDown
        expr: up{job="skylease"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The launcher at {{ $labels.instance }} does not answer"

      - alert: SkyleaseNotServing
        expr: max by (job) (skylease_cluster_serving) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The cluster does not serve"

      - alert: SkyleaseRegionWithoutLeader
        expr: >-
          count by (job, region) (skylease_node_up{role="controller"})
          unless max by (job, region) (skylease_controller_leader) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Region {{ $labels.region }} has no leader"

      - alert: SkyleaseRegionUnreachable
        expr: >-
          max by (job, region) (skylease_controller_leader
          * skylease_controller_gateways_unreachable) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "The leader of region {{ $labels.region }} reaches no gateway"

      - alert: SkyleaseRegionLosesQuorumOnNextFailure
        expr: >-
          count by (job, region) (skylease_node_up{role="controller"})
          unless max by (job, region) (skylease_controller_has_spare_voter) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Region {{ $labels.region }} has no spare voting replica"

      - alert: SkyleaseRegistryWithoutLeader
        expr: >-
          count by (job) (skylease_node_up{role="registry"})
          unless max by (job) (skylease_registry_ready) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "The registry has no leader, so customers cannot change"

      - alert: SkyleaseRegistryLosesQuorumOnNextFailure
        expr: >-
          count by (job) (skylease_node_up{role="registry"})
          unless max by (job) (skylease_registry_has_spare_voter) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The registry has no spare voting replica"

      - alert: SkyleaseControllerDiskFailing
        expr: skylease_controller_disk_failing == 1 or skylease_registry_disk_failing == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is failing"

      - alert: SkyleaseNodesDown
        expr: count by (job, role) (skylease_node_up == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of role {{ $labels.role }} do not answer"

      - alert: SkyleaseAvailabilityLow
        expr: >-
          sum by (job) (rate(skylease_unserved_user_seconds_total[1m]))
          / sum by (job) (rate(skylease_min_rate_user_seconds_total[1m])) > 0.001
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Minimum-rate availability is below 99.9%"

      - alert: SkyleaseMinimumsUnserved
        expr: >-
          max by (job) (skylease_cluster_min_rate_users_served)
          < 0.999 * max by (job) (skylease_cluster_min_rate_users)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Over 0.1% of the minimums are unserved, unknown or without coverage"

      - alert: SkyleaseMinimumsWillNotFit
        expr: max by (job, lat_deg, lon_deg) (skylease_shortfall_timestamp_seconds) > 0
        labels: {severity: warning}
        annotations:
          summary: >-
            Minimums near latitude {{ $labels.lat_deg }}, longitude {{ $labels.lon_deg }} will not fit
            at {{ $value | humanizeTimestamp }}

      - alert: SkyleaseSlowRestores
        expr: >-
          sum by (job) (increase((skylease_restore_duration_seconds_count
          - ignoring (le) skylease_restore_duration_seconds_bucket{le=~"2(\\.0)?"})[5m:])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A restore took more than 2 s"

      - alert: SkyleaseAdmissionsRefused
        expr: >-
          sum by (job) (skylease_terminal_host_refused_users)
          > 0.01 * sum by (job) (skylease_terminal_host_admitted_users)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Refused users exceed 1% of the admitted users"

      - alert: SkyleaseDatagramsDropped
        expr: >-
          sum by (job) (rate(skylease_controller_transport_socket_drops_total[1m])
          or rate(skylease_gateway_transport_socket_drops_total[1m])
          or rate(skylease_terminal_host_transport_socket_drops_total[1m])
          or rate(skylease_access_node_transport_socket_drops_total[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The kernel drops datagrams because nodes do not read them in time"

      - alert: SkyleaseHistoryFailing
        expr: max by (job) ({__name__=~"skylease_.+_history_failing"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "Nodes cannot write their history"
