# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a new cluster with nothing published is quiet
    interval: 1m
    input_series:
      - {series: genpin_shards, values: 64x20}
      - {series: 'genpin_shards_ready{generation="serving"}', values: 0x20}
      - {series: 'genpin_generation{state="serving"}', values: 0x20}
      - {series: genpin_controller_leader, values: 1x20}
      - {series: genpin_permit_held, values: 0x20}
      - {series: genpin_floor_generation, values: 0x20}
      - {series: 'genpin_requests_total{outcome="partial"}', values: 0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: a lost shard pages, and callers' mistakes do not
    interval: 30s
    input_series:
      - {series: genpin_shards, values: 64x20}
      - {series: 'genpin_shards_ready{generation="serving"}', values: 62x20}
      - {series: 'genpin_generation{state="serving"}', values: 7x20}
      - {series: 'genpin_requests_total{outcome="partial"}', values: 0+500x20}
      - {series: 'genpin_requests_total{outcome="refused"}', values: 0+500x20}
      - {series: 'genpin_refusals_total{code="INVALID_ARGUMENT"}', values: 0+500x20}
    alert_rule_test:
      - alertname: GenpinShardMissing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 2 shards have no ready replica}
      - alertname: GenpinPartialAnswers
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 50% of answers lack a shard}
      - {alertname: GenpinRefusing, eval_time: 5m, exp_alerts: []}

  - name: controllers that are up but do not lead are noticed
    interval: 1m
    input_series:
      - {series: genpin_controller_leader, values: 0x10}
    alert_rule_test:
      - alertname: GenpinNoController
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "No controller leads, so rollouts and takedowns cannot finish"}
