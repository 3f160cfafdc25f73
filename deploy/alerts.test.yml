# For `promtool test rules`. In each, nothing is amiss for the first 10 minutes. Silence pages, so most begin with the
# three series of a well group.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a well group, with acks in time and a few refused
    interval: 15s
    input_series:
      - &shards { series: 'wrenfield_shards{instance="a"}', values: 1x300 }
      - &acknowledging { series: 'wrenfield_log_claim{instance="a", log="0", claim="acks", standing="holds"}', values: 1x300 }
      - &control { series: 'wrenfield_log_leading{instance="a", log="control"}', values: 1x300 }
      - &acks { series: 'wrenfield_acks_total{instance="a"}', values: 0+1000x300 }
      - &timed { series: 'wrenfield_ack_seconds_count{instance="a"}', values: 0+1000x300 }
      - &reports { series: 'wrenfield_shard_reports{instance="a", log="0"}', values: 5x300 }
      - &all_sent { series: 'wrenfield_replies_dropped_total{instance="a"}', values: 0x300 }
      - &few_refused { series: 'wrenfield_dropped_total{instance="a", reason="busy"}', values: 0+5x300 }
      - { series: 'wrenfield_ack_seconds_bucket{instance="a", le="0.25"}', values: 0+995x300 }
    promql_expr_test:
      - &quiet { expr: ALERTS, eval_time: 10m, exp_samples: [] }
      - { expr: &firing 'count by (alertname, log) (ALERTS{alertstate="firing"})', eval_time: 30m, exp_samples: [] }

  - name: three servers die, the rest follow while the page is pending, and it fires all the same and stays
    interval: 15s
    input_series:
      - { series: 'wrenfield_shards{instance="a"}', values: 1x44 stale }
      - { series: 'wrenfield_log_claim{instance="a", log="0", claim="acks", standing="holds"}', values: 1x40 0x3 stale }
      - { series: 'wrenfield_log_leading{instance="a", log="control"}', values: 1x40 0x3 stale }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 11m30s, exp_samples: &outage [{ labels: '{alertname="WrenfieldNotAcknowledging"}', value: 1 }] }
      - { expr: *firing, eval_time: 3h, exp_samples: *outage }

  - name: a shard that has no leader, or whose probes fail
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shards{instance="b"}', values: 2x300 }
      - { series: 'wrenfield_log_claim{instance="b", log="1", claim="acks", standing="holds"}', values: 1x40 0x80 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldNotAcknowledging"}', value: 1 }

  - name: a shard all of whose replicas are dead, in a group that lives
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shards{instance="b"}', values: 2x300 }
      - { series: 'wrenfield_log_claim{instance="c", log="1", claim="acks", standing="holds"}', values: 1x40 stale }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldNotAcknowledging"}', value: 1 }

  - name: but not a shard that changes its leader again and again
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shards{instance="b"}', values: 2x300 }
      - { series: 'wrenfield_log_claim{instance="b", log="1", claim="acks", standing="holds"}', values: 1x40 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 1x9 }
      - { series: 'wrenfield_log_claim{instance="c", log="1", claim="acks", standing="holds"}', values: 0x40 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0 1 0 0 0x9 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples: []

  - name: servers that all lack keys
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_can_receive{instance="a"}', values: 1x40 0x80 }
      - { series: 'wrenfield_can_receive{instance="b"}', values: 0x120 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldNoServerInService"}', value: 1 }

  - name: a server in the routes that cannot reach a working shard
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_healthy{instance="a", health="healthy"}', values: 1x120 }
      - { series: 'wrenfield_shards_unreached{instance="a"}', values: 0x40 1x80 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldShardUnreached"}', value: 1 }

  - name: packets refused by an overloaded shard
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - *acks
      - *all_sent
      - { series: 'wrenfield_dropped_total{instance="a", reason="busy"}', values: 0x40 0+20x80 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldRefusingReports"}', value: 1 }

  - name: packets refused by a shard with full disks
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - *acks
      - *all_sent
      - { series: 'wrenfield_dropped_total{instance="a", reason="disk_full"}', values: 0x40 0+20x80 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldRefusingReports"}', value: 1 }

  - name: packets refused by a server with no nonces
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - *acks
      - *all_sent
      - { series: 'wrenfield_dropped_total{instance="a", reason="not_ready"}', values: 0x40 0+20x80 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldRefusingReports"}', value: 1 }

  - name: a shard that gives no verdicts
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - *acks
      - *all_sent
      - { series: 'wrenfield_dropped_total{instance="a", reason="unanswered"}', values: 0x40 0+20x80 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldRefusingReports"}', value: 1 }

  - name: acks that the kernel will not send
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - *acks
      - *few_refused
      - { series: 'wrenfield_replies_dropped_total{instance="a"}', values: 0x40 0+20x80 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldRefusingReports"}', value: 1 }

  - name: well servers that no packet reaches
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - *reports
      - { series: 'wrenfield_acks_total{instance="a"}', values: 0+1000x40 40000x80 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldAcksFallen"}', value: 1 }

  - name: one well server that no packet reaches, but not one that is drained, quiet, or was standing in
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - *reports
      - *acks
      - { series: 'wrenfield_acks_total{instance="deaf"}', values: 0+1000x80 80000x80 }
      - { series: 'wrenfield_acks_total{instance="drained"}', values: 0+1000x80 80000x80 }
      - { series: 'wrenfield_acks_total{instance="quiet"}', values: 0+1x80 80x80 }
      - { series: 'wrenfield_acks_total{instance="stand-in"}', values: 0x59 0+1000x20 20000x80 }
      - { series: 'wrenfield_healthy{instance="deaf", health="healthy"}', values: 1x160 }
      - { series: 'wrenfield_healthy{instance="drained", health="draining"}', values: _x80 0x80 }
      - { series: 'wrenfield_healthy{instance="quiet", health="healthy"}', values: 1x160 }
      - { series: 'wrenfield_healthy{instance="stand-in", health="healthy"}', values: 1x160 }
    promql_expr_test:
      - *quiet
    alert_rule_test:
      - alertname: WrenfieldServerSilent
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "1 healthy servers have stopped acknowledging. Check their routes and firewalls, or `wrenfield drain` them."

  - name: but not a new group that has had no report yet
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_acks_total{instance="a"}', values: 0x120 }
      - { series: 'wrenfield_shard_reports{instance="a", log="0"}', values: 0x120 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples: []

  - name: two acks in a hundred that take over 250 ms
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - *timed
      - { series: 'wrenfield_ack_seconds_bucket{instance="a", le="0.25"}', values: 0+1000x40 40980+980x80 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldAcksSlow"}', value: 1 }

  - name: history that cannot be read
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_log_leading{instance="a", log="0"}', values: 1x300 }
      - { series: 'wrenfield_log_claim{instance="a", log="0", claim="reads", standing="holds"}', values: 1x40 0x80 }
      - { series: 'wrenfield_log_claim{instance="b", log="0", claim="reads", standing="holds"}', values: 0x120 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldHistoryUnreadable", log="0"}', value: 1 }

  - name: a control group that is down
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - { series: 'wrenfield_log_leading{instance="a", log="control"}', values: 1x40 stale }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WrenfieldControlGroupStalled"}', value: 1 }

  - name: a shard that has long been short of a copy
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_log_leading{instance="a", log="0"}', values: 1x300 }
      - { series: 'wrenfield_log_current_copies{instance="a", log="0"}', values: 5x40 4x260 }
      - { series: 'wrenfield_log_claim{instance="a", log="0", claim="redundancy", standing="fails"}', values: 0x40 1x260 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WrenfieldShardShortOfReplicas", log="0"}', value: 1 }
      - expr: *firing
        eval_time: 72m
        exp_samples:
          - { labels: '{alertname="WrenfieldShardShortOfReplicas", log="0"}', value: 1 }
          - { labels: '{alertname="WrenfieldHistoryDamaged", log="0"}', value: 1 }

  - name: keys that nobody tops up
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_keys_left_seconds{instance="a"}', values: 44000-60x40 }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 30m, exp_samples: [{ labels: '{alertname="WrenfieldKeysRunningLow"}', value: 1 }] }

  - name: a rekey that a whole shard has missed, but not one that only a lagging replica has
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shard_last_rekey{instance="a", log="1"}', values: 7x10 8x30 }
      - { series: 'wrenfield_log_applied{instance="a", log="1"}', values: 90x40 }
      - { series: 'wrenfield_shard_last_rekey{instance="a", log="2"}', values: 7x40 }
      - { series: 'wrenfield_log_applied{instance="a", log="2"}', values: 90x40 }
      - { series: 'wrenfield_shard_last_rekey{instance="b", log="2"}', values: 0x40 }
      - { series: 'wrenfield_log_applied{instance="b", log="2"}', values: 10x40 }
    promql_expr_test:
      - *quiet
      - &pending { expr: *firing, eval_time: 30m, exp_samples: [{ labels: '{alertname="WrenfieldRekeyPending"}', value: 1 }] }

  - name: but not a site that was added after the last rekey
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - &applied_1 { series: 'wrenfield_log_applied{instance="a", log="1"}', values: 90x40 }
      - &applied_2 { series: 'wrenfield_log_applied{instance="a", log="2"}', values: 90x40 }
      - { series: 'wrenfield_shard_last_rekey{instance="a", log="1"}', values: 7x40 }
      - { series: 'wrenfield_shard_keys_since_seconds{instance="a", log="1"}', values: 100x40 }
      - &never_rekeyed { series: 'wrenfield_shard_last_rekey{instance="a", log="2"}', values: 0x40 }
      - &first_report { series: 'wrenfield_shard_keys_since_seconds{instance="a", log="2"}', values: 200x40 }
    promql_expr_test: [*quiet, { expr: *firing, eval_time: 30m, exp_samples: [] }]

  - name: unless it misses the next
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - *applied_1
      - *applied_2
      - { series: 'wrenfield_shard_last_rekey{instance="a", log="1"}', values: 7x10 8x30 }
      - { series: 'wrenfield_shard_keys_since_seconds{instance="a", log="1"}', values: 100x10 660x30 }
      - *never_rekeyed
      - *first_report
    promql_expr_test: [*quiet, *pending]

  - name: two rekeys that shards have committed in different orders
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - *applied_1
      - *applied_2
      - &last_of_1 { series: 'wrenfield_shard_last_rekey{instance="a", log="1"}', values: 4000000007x40 }
      - &last_of_2 { series: 'wrenfield_shard_last_rekey{instance="a", log="2"}', values: 8x40 }
      - &first_in_1 { series: 'wrenfield_shard_recent_rekey{instance="a", log="1", id="8"}', values: 1x40 }
      - &first_in_2 { series: 'wrenfield_shard_recent_rekey{instance="a", log="2", id="8"}', values: 1x40 }
      - &second_in_1 { series: 'wrenfield_shard_recent_rekey{instance="a", log="1", id="4000000007"}', values: 1x40 }
      - { series: 'wrenfield_shard_recent_rekey{instance="a", log="2", id="4000000007"}', values: 1x40 }
    promql_expr_test: [{ expr: *firing, eval_time: 30m, exp_samples: [] }]

  - name: unless a shard has missed one of them
    interval: 1m
    input_series:
      [*shards, *acknowledging, *control, *applied_1, *applied_2, *last_of_1, *last_of_2, *first_in_1, *first_in_2, *second_in_1]
    promql_expr_test: [*pending]

  - name: a closed shard all of whose replicas are dead, beside one that works
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shards_by_phase{instance="a", phase="closed"}', values: 2x120 }
      - { series: 'wrenfield_log_leading{instance="a", log="0"}', values: 1x120 }
      - { series: 'wrenfield_log_claim{instance="a", log="0", claim="reads", standing="holds"}', values: 1x120 }
      - { series: 'wrenfield_log_leading{instance="a", log="1"}', values: 1x120 }
      - { series: 'wrenfield_log_claim{instance="a", log="1", claim="reads", standing="holds"}', values: 1x120 }
      - { series: 'wrenfield_log_leading{instance="b", log="2"}', values: 1x40 stale }
      - { series: 'wrenfield_log_claim{instance="b", log="2", claim="reads", standing="holds"}', values: 1x40 stale }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 20m, exp_samples: [{ labels: '{alertname="WrenfieldClosedShardDown"}', value: 1 }] }

  - name: a shard that has been given up
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shards_given_up{instance="a"}', values: 0x40 2x80 }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 20m, exp_samples: [{ labels: '{alertname="WrenfieldShardGivenUp"}', value: 1 }] }

  - name: claims that stay unproven or fail, but not redundancy that a scrub proves again
    interval: 15s
    input_series:
      - { series: 'wrenfield_shards{instance="a"}', values: 1x1000 }
      - { series: 'wrenfield_log_claim{instance="a", log="0", claim="acks", standing="holds"}', values: 1x1000 }
      - { series: 'wrenfield_log_leading{instance="a", log="control"}', values: 1x1000 }
      - { series: 'wrenfield_log_claim{instance="a", log="0", claim="redundancy", standing="holds"}', values: 1x40 0x960 }
      - { series: 'wrenfield_log_claim{instance="a", log="1", claim="redundancy", standing="holds"}', values: 1x40 0x500 1x460 }
      - { series: 'wrenfield_log_claim{instance="a", log="1", claim="room", standing="holds"}', values: 1x40 0x960 }
      - { series: 'wrenfield_server_claim{instance="a", claim="service", standing="fails"}', values: 0x40 1x960 }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 2h, exp_samples: [{ labels: '{alertname="WrenfieldServerDegraded"}', value: 1 }] }
      - expr: *firing
        eval_time: 4h
        exp_samples:
          - { labels: '{alertname="WrenfieldServerDegraded"}', value: 1 }
          - { labels: '{alertname="WrenfieldRedundancyUnproven", log="0"}', value: 1 }
          - { labels: '{alertname="WrenfieldShardDegraded", log="1"}', value: 1 }

  - name: a quiet server that packets no longer reach, but not one that has always been idle
    interval: 15s
    input_series:
      - { series: 'wrenfield_shards{instance="a"}', values: 1x1000 }
      - { series: 'wrenfield_log_claim{instance="a", log="0", claim="acks", standing="holds"}', values: 1x1000 }
      - { series: 'wrenfield_log_leading{instance="a", log="control"}', values: 1x1000 }
      - { series: 'wrenfield_acks_total{instance="quiet"}', values: 0+1x600 600x400 }
      - { series: 'wrenfield_acks_total{instance="idle"}', values: 0x1000 }
      - { series: 'wrenfield_healthy{instance="quiet", health="healthy"}', values: 1x1000 }
      - { series: 'wrenfield_healthy{instance="idle", health="healthy"}', values: 1x1000 }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 4h, exp_samples: [{ labels: '{alertname="WrenfieldQuietServerSilent"}', value: 1 }] }

  - name: a fresh rekey that a shard has missed
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_key_series{instance="a"}', values: 0x10 1x30 }
      - { series: 'wrenfield_shard_key_series{instance="a", log="1"}', values: 0x40 }
    promql_expr_test: [*quiet, *pending]

  - name: clocks that all step 30 days ahead, but for one
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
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
      - *shards
      - *acknowledging
      - *control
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
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_archive_usable{instance="a"}', values: 1x10 0x30 }
      - { series: 'wrenfield_archive_behind_seconds{instance="a", log="1"}', values: 0x10 4000x30 }
      - { series: 'wrenfield_archive_objects_damaged{instance="a", log="1"}', values: 0x10 1x30 }
      - { series: 'wrenfield_archive_lacks_seconds{instance="a", log="1"}', values: 240x10 300+60x30 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WrenfieldArchiveUnusable"}', value: 1 }
          - { labels: '{alertname="WrenfieldArchiveBehind"}', value: 1 }
          - { labels: '{alertname="WrenfieldArchiveLacksReports"}', value: 1 }
          - { labels: '{alertname="WrenfieldArchiveDamaged", log="1"}', value: 1 }

  - name: an alarm from one vehicle is a ticket, and from two a page
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shard_alarms{instance="a", log="0"}', values: 0x20 1x20 }
      - { series: 'wrenfield_shard_alarms_unexplained{instance="a", log="0"}', values: 0x20 1x20 }
      - { series: 'wrenfield_shard_alarms_unexplained{instance="b", log="0"}', values: 0x20 1x20 }
      - { series: 'wrenfield_shard_alarms_unexplained{instance="a", log="1"}', values: 0x27 1x13 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="WrenfieldSessionsFlagged"}', value: 1 }
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WrenfieldSessionsFlagged"}', value: 1 }
          - { labels: '{alertname="WrenfieldVehiclesMissReports"}', value: 1 }

  - name: mailboxes that stay full, but not those that a split relieves
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shard_mailbox_bytes{instance="a", log="0"}', values: 0x25 33000000x10 }
      - { series: 'wrenfield_shard_mailbox_bytes{instance="a", log="1"}', values: 0x10 33000000x30 }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 30m, exp_samples: [{ labels: '{alertname="WrenfieldMailboxesFull", log="1"}', value: 1 }] }

  - name: an erasure that is late, but not one that is waiting for its purge
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shard_erasure_age_seconds{instance="a", log="0"}', values: 1300000x40 }
      - { series: 'wrenfield_shard_erasure_age_seconds{instance="a", log="1"}', values: 1300000x10 2000000x30 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WrenfieldErasureLate", log="1"}', value: 1 }

  - name: an archive whose purge would take nine days, but not one of eight
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shard_purge_seconds{instance="a", log="0"}', values: 691200x40 }
      - { series: 'wrenfield_shard_purge_seconds{instance="a", log="1"}', values: 691200x10 777600x30 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WrenfieldPurgesTooLong", log="1"}', value: 1 }

  - name: a server that keeps falling slow, but not one that did so once
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_slow{instance="a", cause="network"}', values: 0x20 1 0 1 0 1 0 1 0 1 0 }
      - { series: 'wrenfield_slow{instance="b", cause="cpu"}', values: 0x27 1 0 0 }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 30m, exp_samples: [{ labels: '{alertname="WrenfieldServerSlow"}', value: 1 }] }

  - name: a host that keeps dropping datagrams or has no room for the proof, but not one that had a burst
    interval: 1m
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_kernel_dropped_total{instance="a"}', values: 0x15 1+1x20 }
      - { series: 'wrenfield_kernel_dropped_total{instance="b"}', values: 0x15 900x20 }
      - { series: 'wrenfield_restart_proof_kept{instance="a"}', values: 1x35 }
      - { series: 'wrenfield_restart_proof_kept{instance="b"}', values: 1x15 0x20 }
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WrenfieldKernelDropsDatagrams"}', value: 1 }
          - { labels: '{alertname="WrenfieldNoRestartProof"}', value: 1 }

  - name: 105 of 805 vehicles fall silent, beside many that have long been parked
    interval: 15s
    input_series:
      - *shards
      - *acknowledging
      - *control
      - { series: 'wrenfield_shard_vehicles{instance="a", log="0"}', values: 5805x300 }
      - { series: 'wrenfield_shard_vehicles_silent{instance="a", log="0", span="15m"}', values: 5020x40 5105x260 }
      - { series: 'wrenfield_shard_vehicles_silent{instance="a", log="0", span="1h"}', values: 5000x300 }
    promql_expr_test:
      - *quiet
      - { expr: *firing, eval_time: 13m, exp_samples: [{ labels: '{alertname="WrenfieldVehiclesFallenSilent"}', value: 1 }] }

  - name: a failover and two quick splits count no vehicle twice, and a shard that is unseen is not taken for a well one
    interval: 15s
    input_series:
      - { series: 'wrenfield_shards{instance="a"}', values: 1x19 3x280 }
      - { series: 'wrenfield_shard_sessions{instance="a", log="0"}', values: 400x300 }
      - *control
      - { series: 'wrenfield_log_claim{instance="a", log="2", claim="acks", standing="holds"}', values: 1x300 }
      - { series: 'wrenfield_log_claim{instance="a", log="3", claim="acks", standing="holds"}', values: 1x300 }
      - { series: 'wrenfield_log_claim{instance="a", log="4", claim="acks", standing="holds"}', values: 1x300 }
      - { series: 'wrenfield_shard_vehicles{instance="a", log="0"}', values: 400x10 stale }
      - { series: 'wrenfield_shard_vehicles_silent{instance="a", log="0", span="15m"}', values: 8x10 stale }
      - { series: 'wrenfield_shard_vehicles_silent{instance="a", log="0", span="1h"}', values: 0x10 stale }
      - { series: 'wrenfield_shard_vehicles{instance="b", log="0"}', values: _x10 400x9 stale }
      - { series: 'wrenfield_shard_vehicles_silent{instance="b", log="0", span="15m"}', values: _x10 8x9 stale }
      - { series: 'wrenfield_shard_vehicles_silent{instance="b", log="0", span="1h"}', values: _x10 0x9 stale }
      - { series: 'wrenfield_shard_superseded{instance="c", log="0"}', values: _x20 1x280 }
      - { series: 'wrenfield_shard_superseded{instance="c", log="1"}', values: _x20 1x280 }
      - { series: 'wrenfield_shard_vehicles{instance="c", log="3"}', values: _x20 100x280 }
      - { series: 'wrenfield_shard_vehicles_silent{instance="c", log="3", span="15m"}', values: _x20 2x280 }
      - { series: 'wrenfield_shard_vehicles_silent{instance="c", log="3", span="1h"}', values: _x20 0x280 }
      - { series: 'wrenfield_shard_vehicles{instance="c", log="4"}', values: _x20 100x280 }
      - { series: 'wrenfield_shard_vehicles_silent{instance="c", log="4", span="15m"}', values: _x20 2x280 }
      - { series: 'wrenfield_shard_vehicles_silent{instance="c", log="4", span="1h"}', values: _x20 0x280 }
      - { series: 'wrenfield_shard_vehicles{instance="d", log="2"}', values: _x22 200x20 stale }
      - { series: 'wrenfield_shard_vehicles_silent{instance="d", log="2", span="15m"}', values: _x22 4x20 stale }
      - { series: 'wrenfield_shard_vehicles_silent{instance="d", log="2", span="1h"}', values: _x22 0x20 stale }
    promql_expr_test:
      - expr: &total sum(span:wrenfield_vehicles_silent:sum{span="15m"})
        eval_time: 2m30s
        exp_samples: &eight [{ labels: "{}", value: 8 }]
      - { expr: *total, eval_time: 5m, exp_samples: [] }
      - { expr: *total, eval_time: 5m30s, exp_samples: *eight }
      - { expr: *total, eval_time: 12m, exp_samples: [] }
      - { expr: *firing, eval_time: 30m, exp_samples: [{ labels: '{alertname="WrenfieldVehiclesUncounted"}', value: 1 }] }
