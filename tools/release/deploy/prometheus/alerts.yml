# Each job is one heap. docs/operating/alerts.md lists these.
groups:
  - name: oneheap
    rules:
      - alert: OneHeapUnreachable
        expr: max by (job) (up{oneheap="server"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server of {{ $labels.job }} answers."
          description: "Run `oneheap status`. If the heap serves, check the certificate that Prometheus uses."

      - alert: OneHeapStripeDown
        expr: sum by (job) (oneheap_server_role{role="active"}) < max by (job) (oneheap_stripes)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A stripe of {{ $labels.job }} has no active, so calls that need it fail."
          description: "Start the servers that `oneheap status` names."

      - alert: OneHeapNotScraped
        expr: absent(up{oneheap="server"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus knows no OneHeap server."
          description: "Give each server's target the label oneheap=server."

      - alert: OneHeapServerDown
        expr: up{oneheap="server"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: "Restart or replace it, and stop no other server of its stripe meanwhile."

      - alert: OneHeapMirrorMissing
        expr: oneheap_mirrors_in_step < 2 and on (job, instance) oneheap_server_role{role="active"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The active {{ $labels.instance }} lacks a mirror, so one more failure could stop its stripe."
          description: "`oneheap status` shows which server is down or catching up."

      - alert: OneHeapFailoversRepeat
        expr: oneheap_server_role{role="active"} == 1 and on (job, instance) changes(oneheap_view[15m]) > 4
        labels: {severity: warning}
        annotations:
          summary: "The stripe of {{ $labels.instance }} keeps changing its active."
          description: "The servers' logs give the reason for each change, such as a slow disk or link."

      - alert: OneHeapStoreFilling
        expr: oneheap_store_bytes / oneheap_store_capacity_bytes > 0.8 or oneheap_store_objects_ratio >= 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} is over 80% full. From 90%, new web sessions are refused."
          description: "Remove data, raise the capacity or add a stripe."

      - alert: OneHeapStoreFull
        expr: oneheap_store_bytes / oneheap_store_capacity_bytes >= 0.9 or oneheap_store_objects_ratio >= 0.9
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The store of {{ $labels.instance }} is 90% full, so new web sessions are refused. A full one refuses batches."
          description: "Remove data, or restart the servers one at a time with a larger capacity."

      - alert: OneHeapDiskLow
        expr: oneheap_disk_free_bytes < oneheap_store_bytes + 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} may have no room for its next snapshot."
          description: "Allow six times the size of the store, plus 2 GiB."

      - alert: OneHeapSavesSlow
        expr: histogram_quantile(0.99, rate(oneheap_save_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One save in a hundred takes over 100 ms on {{ $labels.instance }}."
          description: "Check the disks of its stripe, the links between them, and the active's processor."

      - alert: OneHeapLeasesExpire
        expr: max by (job) (increase(oneheap_lease_expirations_total[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "Nodes of {{ $labels.job }} keep losing their leases."
          description: "Look for long pauses, kills or a bad link on the nodes."

      - alert: OneHeapSectionUnfinished
        expr: max by (job) (increase(oneheap_unfinished_sections_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A node of {{ $labels.job }} ended with a block saved in part."
          description: "The active's log names the lock and the call site. Check that data."

      - alert: OneHeapServerWarns
        expr: oneheap_warnings > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} warns of its disk, store, links or certificate."
          description: "`oneheap status` shows the warning."

      - alert: OneHeapBackupDown
        expr: up{oneheap="follower"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The follower {{ $labels.instance }} does not answer."
          description: "Read its last error, and start it again on the same directory."

      - alert: OneHeapBackupLags
        expr: oneheap_backup_lag_seconds > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.instance }} is over 5 s behind the heap."
          description: "The follower's output says what it waits for."
