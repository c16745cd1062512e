rule_files: [../../packaging/prometheus/alerts.yml]
tests:
  - name: One request of many exceeds 2 s in minute 4.
    interval: 1m
    input_series:
      - series: sidewinder_host_request_duration_seconds_count{instance="host0"}
        values: 9000 10000 11000 12000 13000 14000
      - series: sidewinder_host_request_duration_seconds_bucket{instance="host0", le="2.097152"}
        values: 9000 10000 11000 12000 12999 13999
    alert_rule_test:
      - {alertname: SidewinderGuestWaitTooLong, eval_time: 3m, exp_alerts: []}
      - alertname: SidewinderGuestWaitTooLong
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, instance: host0}
            exp_annotations: {summary: "A guest request on host0 took longer than 2 s."}

  - name: Two controllers report one lasting warning, then stop.
    interval: 1m
    input_series:
      - series: sidewinder_cluster_health_check_failing{instance="a", code="VOLUME_DEGRADED", severity="warning"}
        values: 1x20
      - series: sidewinder_cluster_health_check_failing{instance="b", code="VOLUME_DEGRADED", severity="warning"}
        values: 1x20
      - series: sidewinder_cluster_health{instance="a"}
        values: 1x20
    alert_rule_test:
      - {alertname: SidewinderHealthCheckWarning, eval_time: 5m, exp_alerts: []}
      - alertname: SidewinderHealthCheckWarning
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, code: VOLUME_DEGRADED}
            exp_annotations: {summary: "Health check VOLUME_DEGRADED fails. `sidewinder status` names the action."}
      - {alertname: SidewinderControlPlaneDown, eval_time: 16m, exp_alerts: []}
      - alertname: SidewinderControlPlaneDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No controller reports the cluster's state. Guest I/O continues; attaches and repairs wait."

  - name: From minute 2, a request waits and etcd is full.
    interval: 1m
    input_series:
      - series: sidewinder_host_oldest_request_age_seconds{instance="host0"}
        values: 0 0.3 40
      - series: sidewinder_cluster_health_check_failing{instance="a", code="ETCD_FULL", severity="critical"}
        values: _ _ 1
    alert_rule_test:
      - {alertname: SidewinderGuestRequestWaiting, eval_time: 1m, exp_alerts: []}
      - {alertname: SidewinderEtcdFull, eval_time: 1m, exp_alerts: []}
      - alertname: SidewinderGuestRequestWaiting
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: host0}
            exp_annotations: {summary: "A guest request on host0 has been waiting for 40s."}
      - alertname: SidewinderEtcdFull
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "etcd is over its quota. Guest I/O continues; attaches, rejoins and repairs wait."
