# promtool test rules alerts-test.yml
# Each check lists all the alerts that fire at its time.
rule_files: [alerts.yml]

tests:
  - name: no target has the label
    interval: 1m
    input_series:
      - {series: 'up{job="h"}', values: 1x10}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="OneHeapNotScraped"}', value: 1}

  - name: one server goes, and then the rest
    interval: 1m
    input_series:
      - {series: 'up{job="h", instance="a", oneheap="server"}', values: 0x20}
      - {series: 'up{job="h", instance="b", oneheap="server"}', values: 1x9 0x10}
      - {series: 'up{job="other", instance="z", oneheap="server"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="OneHeapServerDown"}', value: 1}
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="OneHeapServerDown"}', value: 1}
          - {labels: '{alertname="OneHeapUnreachable"}', value: 1}

  - name: another heap's active hides no outage
    interval: 1m
    input_series:
      - {series: 'up{job="h", instance="a", oneheap="server"}', values: 1x40}
      - {series: 'oneheap_stripes{job="h", instance="a"}', values: 2x9}
      - {series: 'oneheap_server_role{job="h", instance="a", role="active"}', values: 1x9}
      - {series: 'oneheap_server_role{job="h", instance="b", role="active"}', values: 1x2 0x6}
      - {series: 'oneheap_server_role{job="other", instance="z", role="active"}', values: 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="OneHeapStripeDown"}', value: 1}

  - name: only an active lacks mirrors
    interval: 1m
    input_series:
      - {series: 'up{job="h", instance="a", oneheap="server"}', values: 1x40}
      - {series: 'oneheap_server_role{job="h", instance="a", role="active"}', values: 1x20}
      - {series: 'oneheap_mirrors_in_step{job="h", instance="a"}', values: 2x9 1x10}
      - {series: 'oneheap_server_role{job="h", instance="b", role="active"}', values: 0x20}
      - {series: 'oneheap_mirrors_in_step{job="h", instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 14m
        exp_samples: []
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="OneHeapMirrorMissing"}', value: 1}

  - name: a rolling restart, and then more failovers
    interval: 1m
    input_series:
      - {series: 'up{job="h", instance="a", oneheap="server"}', values: 1x40}
      - {series: 'oneheap_server_role{job="h", instance="a", role="active"}', values: 1x9}
      - {series: 'oneheap_view{job="h", instance="a"}', values: 3 4 5 6 6 6 7 9 9 9}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="OneHeapFailoversRepeat"}', value: 1}

  - name: the store fills
    interval: 1m
    input_series:
      - {series: 'up{job="h", instance="a", oneheap="server"}', values: 1x40}
      - {series: 'oneheap_store_bytes{job="h", instance="a"}', values: 80x11 81x11 90x5}
      - {series: 'oneheap_store_capacity_bytes{job="h", instance="a"}', values: 100x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 21m
        exp_samples: []
      - expr: *firing
        eval_time: 23m
        exp_samples:
          - {labels: '{alertname="OneHeapStoreFilling"}', value: 1}
      - expr: *firing
        eval_time: 26m
        exp_samples:
          - {labels: '{alertname="OneHeapStoreFilling"}', value: 1}
          - {labels: '{alertname="OneHeapStoreFull"}', value: 1}

  - name: the store runs out of objects
    interval: 1m
    input_series:
      - {series: 'up{job="h", instance="a", oneheap="server"}', values: 1x40}
      - {series: 'oneheap_store_bytes{job="h", instance="a"}', values: 10x30}
      - {series: 'oneheap_store_capacity_bytes{job="h", instance="a"}', values: 100x30}
      - {series: 'oneheap_store_objects_ratio{job="h", instance="a"}', values: 0.79x11 0.81x11 0.9x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 21m
        exp_samples: []
      - expr: *firing
        eval_time: 26m
        exp_samples:
          - {labels: '{alertname="OneHeapStoreFilling"}', value: 1}
          - {labels: '{alertname="OneHeapStoreFull"}', value: 1}

  - name: the disk fills
    interval: 1m
    input_series:
      - {series: 'up{job="h", instance="a", oneheap="server"}', values: 1x40}
      - {series: 'oneheap_store_bytes{job="h", instance="a"}', values: 4000000000x30}
      - {series: 'oneheap_disk_free_bytes{job="h", instance="a"}', values: 6000000000x9 5000000000x20}
      - {series: 'oneheap_warnings{job="h", instance="a"}', values: 0x9 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 14m
        exp_samples: []
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="OneHeapDiskLow"}', value: 1}
      - expr: *firing
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="OneHeapDiskLow"}', value: 1}
          - {labels: '{alertname="OneHeapServerWarns"}', value: 1}

  - name: two saves in a hundred turn slow
    interval: 1m
    input_series:
      - {series: 'up{job="h", instance="a", oneheap="server"}', values: 1x40}
      - {series: 'oneheap_save_seconds_bucket{job="h", instance="a", le="0.128"}', values: 0+980x40}
      - {series: 'oneheap_save_seconds_bucket{job="h", instance="a", le="0.064"}', values: 0+980x40}
      - {series: 'oneheap_save_seconds_bucket{job="h", instance="a", le="+Inf"}', values: 0+980x14 14700+1000x25}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="OneHeapSavesSlow"}', value: 1}

  - name: one node dies, and then many
    interval: 1m
    input_series:
      - {series: 'up{job="h", instance="a", oneheap="server"}', values: 1x40}
      - {series: 'oneheap_lease_expirations_total{job="h", instance="a"}', values: 0x15 1x4 6x20}
      - {series: 'oneheap_unfinished_sections_total{job="h", instance="a"}', values: 0x20 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="OneHeapLeasesExpire"}', value: 1}
          - {labels: '{alertname="OneHeapSectionUnfinished"}', value: 1}
      - expr: *firing
        eval_time: 40m
        exp_samples: []

  - name: one follower lags, and another stops
    interval: 1m
    input_series:
      - {series: 'up{job="h", instance="a", oneheap="server"}', values: 1x40}
      - {series: 'oneheap_backup_lag_seconds{job="backup", instance="f"}', values: 0.5x9 6x10}
      - {series: 'up{job="backup", instance="g", oneheap="follower"}', values: 1x9 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 14m
        exp_samples: []
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="OneHeapBackupDown"}', value: 1}
          - {labels: '{alertname="OneHeapBackupLags"}', value: 1}
