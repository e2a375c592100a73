# Each condition starts at 60 s. Run with: promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - series: 'up{job="skylease", instance="a"}'
        values: 1x11 0x60
    alert_rule_test:
      - {alertname: SkyleaseLauncherDown, eval_time: 85s, exp_alerts: []}
      - alertname: SkyleaseLauncherDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: critical, instance: "a"}
            exp_annotations: {summary: "The launcher at a does not answer"}

  - interval: 5s
    input_series:
      - series: 'skylease_node_up{job="skylease", role="controller", region="3"}'
        values: 1x11 0x60
      - series: 'skylease_controller_leader{job="skylease", region="3"}'
        values: 1x11 stale
    alert_rule_test:
      - {alertname: SkyleaseRegionWithoutLeader, eval_time: 65s, exp_alerts: []}
      - alertname: SkyleaseRegionWithoutLeader
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: critical, region: "3"}
            exp_annotations: {summary: "Region 3 has no leader"}

  - interval: 5s
    input_series:
      - series: 'skylease_node_up{job="skylease", role="controller", region="3", node="a"}'
        values: 1x72
      - series: 'skylease_node_up{job="skylease", role="controller", region="3", node="b"}'
        values: 1x72
      - series: 'skylease_node_up{job="skylease", role="controller", region="3", node="c"}'
        values: 1x72
      - series: 'skylease_controller_has_spare_voter{job="skylease", region="3", node="a"}'
        values: 0x72
      - series: 'skylease_controller_has_spare_voter{job="skylease", region="3", node="b"}'
        values: 0x72
      - series: 'skylease_controller_has_spare_voter{job="skylease", region="3", node="c"}'
        values: 1x11 0x60
    alert_rule_test:
      - {alertname: SkyleaseRegionLosesQuorumOnNextFailure, eval_time: 115s, exp_alerts: []}
      - alertname: SkyleaseRegionLosesQuorumOnNextFailure
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: warning, region: "3"}
            exp_annotations: {summary: "Region 3 has no spare voting replica"}

  - interval: 5s
    input_series:
      - series: 'skylease_controller_leader{job="skylease", region="3", node="a"}'
        values: 0x72
      - series: 'skylease_controller_leader{job="skylease", region="3", node="b"}'
        values: 1x72
      - series: 'skylease_controller_gateways_unreachable{job="skylease", region="3", node="a"}'
        values: 1x72
      - series: 'skylease_controller_gateways_unreachable{job="skylease", region="3", node="b"}'
        values: 0x11 1x60
    alert_rule_test:
      - {alertname: SkyleaseRegionUnreachable, eval_time: 65s, exp_alerts: []}
      - alertname: SkyleaseRegionUnreachable
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: critical, region: "3"}
            exp_annotations: {summary: "The leader of region 3 reaches no gateway"}

  - interval: 5s
    input_series:
      - series: 'skylease_controller_disk_failing{job="skylease", node="controller:3.0"}'
        values: 0x11 1x60
      - series: 'skylease_registry_disk_failing{job="skylease", node="registry:3"}'
        values: 0x11 1x60
    alert_rule_test:
      - {alertname: SkyleaseControllerDiskFailing, eval_time: 85s, exp_alerts: []}
      - alertname: SkyleaseControllerDiskFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: warning, node: "controller:3.0"}
            exp_annotations: {summary: "The disk of controller:3.0 is failing"}
          - exp_labels: {job: skylease, severity: warning, node: "registry:3"}
            exp_annotations: {summary: "The disk of registry:3 is failing"}

  - interval: 5s
    input_series:
      - series: 'skylease_node_up{job="skylease", role="gateway", node="a"}'
        values: 1x11 0x60
      - series: 'skylease_node_up{job="skylease", role="gateway", node="b"}'
        values: 1x11 0x60
    alert_rule_test:
      - {alertname: SkyleaseNodesDown, eval_time: 115s, exp_alerts: []}
      - alertname: SkyleaseNodesDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: warning, role: "gateway"}
            exp_annotations: {summary: "2 nodes of role gateway do not answer"}

  - interval: 5s
    input_series:
      - series: 'skylease_unserved_user_seconds_total{job="skylease"}'
        values: 0+4x11 50+6x60
      - series: 'skylease_min_rate_user_seconds_total{job="skylease"}'
        values: 0+5000x72
    alert_rule_test:
      - {alertname: SkyleaseAvailabilityLow, eval_time: 115s, exp_alerts: []}
      - alertname: SkyleaseAvailabilityLow
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: critical}
            exp_annotations: {summary: "Minimum-rate availability is below 99.9%"}

  - interval: 5s
    input_series:
      - series: 'skylease_cluster_min_rate_users_served{job="skylease"}'
        values: 9991x11 9989x60
      - series: 'skylease_cluster_min_rate_users{job="skylease"}'
        values: 10000x72
    alert_rule_test:
      - {alertname: SkyleaseMinimumsUnserved, eval_time: 115s, exp_alerts: []}
      - alertname: SkyleaseMinimumsUnserved
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: warning}
            exp_annotations:
              summary: "Over 0.1% of the minimums are unserved, unknown or without coverage"

  - interval: 5s
    input_series:
      - series: 'skylease_cluster_serving{job="skylease", instance="a"}'
        values: 1x11 0x60
      - series: 'skylease_cluster_serving{job="skylease", instance="b"}'
        values: 1x23 0x48
    alert_rule_test:
      - {alertname: SkyleaseNotServing, eval_time: 115s, exp_alerts: []}
      - alertname: SkyleaseNotServing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: critical}
            exp_annotations: {summary: "The cluster does not serve"}

  - interval: 5s
    input_series:
      - series: 'skylease_restore_duration_seconds_count{job="skylease"}'
        values: 0+10x11 121+10x60
      - series: 'skylease_restore_duration_seconds_bucket{job="skylease", le="2"}'
        values: 0+10x72
    alert_rule_test:
      - {alertname: SkyleaseSlowRestores, eval_time: 55s, exp_alerts: []}
      - alertname: SkyleaseSlowRestores
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: critical}
            exp_annotations: {summary: "A restore took more than 2 s"}

  - interval: 5s
    input_series:
      - series: 'skylease_terminal_host_refused_users{job="skylease"}'
        values: 10x11 11x60
      - series: 'skylease_terminal_host_admitted_users{job="skylease"}'
        values: 1000x72
    alert_rule_test:
      - {alertname: SkyleaseAdmissionsRefused, eval_time: 175s, exp_alerts: []}
      - alertname: SkyleaseAdmissionsRefused
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: warning}
            exp_annotations: {summary: "Refused users exceed 1% of the admitted users"}

  - interval: 5s
    input_series:
      - series: 'skylease_gateway_transport_socket_drops_total{job="skylease", node="a"}'
        values: 7x11 8+5x60
    alert_rule_test:
      - {alertname: SkyleaseDatagramsDropped, eval_time: 175s, exp_alerts: []}
      - alertname: SkyleaseDatagramsDropped
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: warning}
            exp_annotations: {summary: "The kernel drops datagrams because nodes do not read them in time"}

  - interval: 5s
    input_series:
      - series: 'skylease_shortfall_timestamp_seconds{job="skylease", region="3"}'
        values: 0x11 stale
      - series: 'skylease_shortfall_timestamp_seconds{job="skylease", region="3", lat_deg="1.19", lon_deg="103.71"}'
        values: _x12 1794119400x60
    alert_rule_test:
      - {alertname: SkyleaseMinimumsWillNotFit, eval_time: 55s, exp_alerts: []}
      - alertname: SkyleaseMinimumsWillNotFit
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: skylease, severity: warning, lat_deg: "1.19", lon_deg: "103.71"}
            exp_annotations:
              summary: "Minimums near latitude 1.19, longitude 103.71 will not fit at 2026-11-08 06:30:00 +0000 UTC"

  - interval: 5s
    input_series:
      - series: 'skylease_access_node_history_failing{job="skylease"}'
        values: 0x11 3x60
      - series: 'skylease_gateway_history_failing{job="skylease", node="a"}'
        values: 0x72
    alert_rule_test:
      - {alertname: SkyleaseHistoryFailing, eval_time: 55s, exp_alerts: []}
      - alertname: SkyleaseHistoryFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: skylease, severity: warning}
            exp_annotations: {summary: "Nodes cannot write their history"}

  - interval: 5s
    input_series:
      - series: 'skylease_node_up{job="skylease", role="registry"}'
        values: 1x11 0x60
      - series: 'skylease_registry_ready{job="skylease"}'
        values: 1x11 stale
      - series: 'skylease_registry_has_spare_voter{job="skylease"}'
        values: 1x11 stale
    alert_rule_test:
      - {alertname: SkyleaseRegistryWithoutLeader, eval_time: 65s, exp_alerts: []}
      - alertname: SkyleaseRegistryWithoutLeader
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: critical}
            exp_annotations: {summary: "The registry has no leader, so customers cannot change"}
      - {alertname: SkyleaseRegistryLosesQuorumOnNextFailure, eval_time: 115s, exp_alerts: []}
      - alertname: SkyleaseRegistryLosesQuorumOnNextFailure
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: skylease, severity: warning}
            exp_annotations: {summary: "The registry has no spare voting replica"}
