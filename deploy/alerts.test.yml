# For `promtool test rules`. In each, nothing is amiss for the first 10 minutes.
rule_files: [alerts.yml]

tests:
  - name: a shard with a lost copy, and one with no leader
    interval: 1m
    input_series:
      - { series: 'wrenfield_log_current_copies{instance="a", log="1"}', values: 5x10 4x30 }
      - { series: 'wrenfield_log_leading{instance="a", log="1"}', values: 1x40 }
      - { series: 'wrenfield_log_leading{instance="b", log="1"}', values: 0x40 }
      - { series: 'wrenfield_log_leading{instance="a", log="2"}', values: 1x10 0x30 }
    promql_expr_test:
      - &quiet { expr: ALERTS, eval_time: 10m, exp_samples: [] }
      - expr: &firing count by (alertname, log) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WrenfieldShardShortOfReplicas", log="1"}', value: 1 }
          - { labels: '{alertname="WrenfieldLogStalled", log="2"}', value: 1 }

  - name: keys that nobody tops up
    interval: 1m
    input_series:
      - { series: 'wrenfield_keys_left_seconds{instance="a"}', values: 44000-60x40 }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 30m, exp_samples: [{ labels: '{alertname="WrenfieldKeysRunningLow"}', value: 1 }] }

  - name: a rekey that a whole shard has missed, but not one that only a lagging replica has
    interval: 1m
    input_series:
      - { series: 'wrenfield_shard_last_rekey{instance="a", log="1"}', values: 7x10 8x30 }
      - { series: 'wrenfield_log_applied{instance="a", log="1"}', values: 90x40 }
      - { series: 'wrenfield_shard_last_rekey{instance="a", log="2"}', values: 7x40 }
      - { series: 'wrenfield_log_applied{instance="a", log="2"}', values: 90x40 }
      - { series: 'wrenfield_shard_last_rekey{instance="b", log="2"}', values: 0x40 }
      - { series: 'wrenfield_log_applied{instance="b", log="2"}', values: 10x40 }
    promql_expr_test:
      - *quiet
      - &pending { expr: *firing, eval_time: 30m, exp_samples: [{ labels: '{alertname="WrenfieldRekeyPending"}', value: 1 }] }

  - name: a fresh rekey that a shard has missed
    interval: 1m
    input_series:
      - { series: 'wrenfield_key_series{instance="a"}', values: 0x10 1x30 }
      - { series: 'wrenfield_shard_key_series{instance="a", log="1"}', values: 0x40 }
    promql_expr_test: [*quiet, *pending]

  - name: clocks that all step 30 days ahead, but for one
    interval: 1m
    input_series:
      - { series: 'wrenfield_date_seconds{instance="a"}', values: 0+60x10 2592660+60x30 }
      - { series: 'wrenfield_clock_skew_seconds{instance="a"}', values: 0x10 -2592000x30 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WrenfieldDatesWrong"}', value: 1 }
          - { labels: '{alertname="WrenfieldClockSkew"}', value: 1 }

  - name: a disk that will soon be full, one that something else has filled, and a shard with no room
    interval: 1m
    input_series:
      - { series: 'wrenfield_disk_left_seconds{instance="a"}', values: 9000000x10 900000x30 }
      - { series: 'wrenfield_disk_free_bytes{instance="b"}', values: 500x10 90x30 }
      - { series: 'wrenfield_disk_size_bytes{instance="b"}', values: 1000x40 }
      - { series: 'wrenfield_shard_out_of_space{instance="a", log="1"}', values: 0x10 1x30 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WrenfieldDiskFillingUp"}', value: 2 }
          - { labels: '{alertname="WrenfieldShardOutOfSpace", log="1"}', value: 1 }

  - name: an archive that is out of reach, behind and damaged
    interval: 1m
    input_series:
      - { series: 'wrenfield_archive_usable{instance="a"}', values: 1x10 0x30 }
      - { series: 'wrenfield_archive_behind_seconds{instance="a", log="1"}', values: 0x10 4000x30 }
      - { series: 'wrenfield_archive_objects_damaged{instance="a", log="1"}', values: 0x10 1x30 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WrenfieldArchiveUnusable"}', value: 1 }
          - { labels: '{alertname="WrenfieldArchiveBehind"}', value: 1 }
          - { labels: '{alertname="WrenfieldArchiveDamaged", log="1"}', value: 1 }

  - name: a server that keeps falling slow, but not one that did so once
    interval: 1m
    input_series:
      - { series: 'wrenfield_slow{instance="a", cause="network"}', values: 0x20 1 0 1 0 1 0 1 0 1 0 }
      - { series: 'wrenfield_slow{instance="b", cause="cpu"}', values: 0x27 1 0 0 }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 30m, exp_samples: [{ labels: '{alertname="WrenfieldServerSlow"}', value: 1 }] }
