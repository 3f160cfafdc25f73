# For `promtool test rules`: the cases that last for days, and so are evaluated less often.
rule_files: [alerts.yml]
evaluation_interval: 30m

tests:
  - name: as many park as did yesterday, then more fall silent, and after a quiet day as many park as a week before
    interval: 30m
    input_series:
      - { series: 'wrenfield_shard_vehicles{instance="a", log="0"}', values: 1000x400 }
      - { series: 'wrenfield_shard_vehicles_silent{instance="a", log="0", span="15m"}', values: 300x59 450x9 0x259 300x70 }
      - { series: 'wrenfield_shard_vehicles_silent{instance="a", log="0", span="1h"}', values: 0x400 }
    promql_expr_test:
      - { expr: &fallen 'count(ALERTS{alertname="WrenfieldVehiclesFallenSilent"})', eval_time: 25h, exp_samples: [] }
      - { expr: *fallen, eval_time: 31h, exp_samples: &one [{ labels: "{}", value: 1 }] }
      - { expr: *fallen, eval_time: 166h, exp_samples: *one }
      - { expr: *fallen, eval_time: 170h, exp_samples: [] }
