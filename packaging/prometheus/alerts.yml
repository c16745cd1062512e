# Expects every daemon to be scraped under job="sidewinder". See docs/monitoring.md.
groups:
  - name: sidewinder
    rules:
      - alert: SidewinderVolumesStalled
        expr: sidewinder_host_volumes{state=~"stalled|opening"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Guest I/O waits on {{ $value }} volumes of {{ $labels.instance }}."

      - alert: SidewinderGuestErrors
        expr: sum by (instance) (increase(sidewinder_host_request_errors_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Guest requests failed on {{ $labels.instance }}."

      - alert: SidewinderGuestWaitTooLong
        # 2.097152 s is the first bucket boundary above 2 s.
        expr: >
          sum by (instance) (increase(sidewinder_host_request_duration_seconds_count[5m]))
          - sum by (instance) (increase(sidewinder_host_request_duration_seconds_bucket{le=~"2\\.09.*"}[5m]))
          > 0.5
        labels: {severity: critical}
        annotations:
          summary: "A guest request on {{ $labels.instance }} took longer than 2 s."

      - alert: SidewinderGuestRequestWaiting
        expr: sidewinder_host_oldest_request_age_seconds > 2
        labels: {severity: critical}
        annotations:
          summary: "A guest request on {{ $labels.instance }} has been waiting for {{ $value | humanizeDuration }}."

      - alert: SidewinderEtcdFull
        expr: max(sidewinder_cluster_health_check_failing{code="ETCD_FULL"})
        labels: {severity: critical}
        annotations:
          summary: "etcd is over its quota. Guest I/O continues; attaches, rejoins and repairs wait."

      - alert: SidewinderHealthCheckCritical
        expr: max by (code, severity) (sidewinder_cluster_health_check_failing{severity="critical", code!="ETCD_FULL"})
        for: 1m
        annotations:
          summary: "Health check {{ $labels.code }} fails. `sidewinder status` names the action."

      - alert: SidewinderHealthCheckWarning
        expr: max by (code, severity) (sidewinder_cluster_health_check_failing{severity="warning"})
        for: 15m
        annotations:
          summary: "Health check {{ $labels.code }} fails. `sidewinder status` names the action."

      - alert: SidewinderControlPlaneDown
        expr: absent(sidewinder_cluster_health)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No controller reports the cluster's state. Guest I/O continues; attaches and repairs wait."

      - alert: SidewinderEtcdUnavailable
        expr: sidewinder_controller_etcd_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd."

      - alert: SidewinderDaemonDown
        expr: up{job="sidewinder"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: SidewinderDaemonRestarting
        expr: changes(sidewinder_start_time_seconds[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} restarted {{ $value }} times in 15 minutes."

      - alert: SidewinderDiskUnavailable
        expr: sidewinder_server_disk_state{state="up"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.instance }} is not up."

      - alert: SidewinderDiskNearlyFull
        expr: sidewinder_server_disk_allocated_bytes / sidewinder_server_disk_capacity_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."

      - alert: SidewinderCertificateExpiring
        expr: sidewinder_certificate_expiry_time_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
