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

  - name: a gateway that starts without etcd and the store pages
    interval: 1m
    input_series:
      - {series: 'genpin_permit_held{instance="new"}', values: 0x5}
      - {series: 'genpin_floor_generation{instance="new"}', values: 0x5}
      - {series: 'genpin_etcd_reachable{instance="new"}', values: 0x5}
    alert_rule_test:
      - alertname: GenpinGatewayFenced
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page, instance: new}
            exp_annotations: {summary: "new cannot confirm the serving generation, and refuses requests"}

  - name: so does one that starts without the store while etcd has no record
    interval: 1m
    input_series:
      - {series: 'genpin_permit_held{instance="new"}', values: 0x5}
      - {series: 'genpin_floor_generation{instance="new"}', values: 0x5}
      - {series: 'genpin_etcd_reachable{instance="new"}', values: 1x5}
    alert_rule_test:
      - alertname: GenpinGatewayFenced
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page, instance: new}
            exp_annotations: {summary: "new cannot confirm the serving generation, and refuses requests"}

  - name: the loss of every process pages
    interval: 1m
    input_series:
      - {series: 'genpin_generation{state="serving"}', values: 7 7 7 stale}
      - {series: genpin_gateways_ready, values: 2 2 2 stale}
      - {series: genpin_peak_requests_per_second, values: 0 0 0 stale}
      - {series: genpin_permit_held, values: 1x10 stale}
    alert_rule_test:
      - {alertname: GenpinNothingAnswered, eval_time: 9m, exp_alerts: []}
      - alertname: GenpinNothingAnswered
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No request is being answered}

  - name: a leader that finds no record counts as none
    interval: 1m
    input_series:
      - {series: genpin_controller_leader, values: 1x10}
    promql_expr_test:
      - expr: count(ALERTS{alertname="GenpinNoController", alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: "{}", value: 1}]

  - name: damage at a second start is noticed, and the acknowledgement after a recovery is no stuck rollout
    interval: 1m
    input_series:
      - {series: genpin_damaged_files_total, values: 1x100}
      - {series: genpin_last_damage_timestamp_seconds, values: 5x80 4800x19}
      - {series: genpin_rollout_age_seconds, values: 0x89 7200 0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname!="GenpinNoController", alertstate="firing"})
        eval_time: 90m
        exp_samples: [{labels: '{alertname="GenpinDamagedFile"}', value: 1}]

  - name: a lost shard pages, and callers' mistakes are not counted as the cluster's refusals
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

  - name: a model that refuses everything as invalid pages
    interval: 30s
    input_series:
      - {series: 'genpin_generation{state="serving"}', values: 7x20}
      - {series: genpin_peak_requests_per_second, values: 900x20}
      - {series: 'genpin_requests_total{outcome="complete"}', values: 0+500x4 2000x16}
      - {series: 'genpin_requests_total{outcome="refused"}', values: 0x4 0+500x16}
      - {series: 'genpin_refusals_total{code="INVALID_ARGUMENT"}', values: 0x4 0+500x16}
    alert_rule_test:
      - {alertname: GenpinNothingAnswered, eval_time: 2m, exp_alerts: []}
      - alertname: GenpinNothingAnswered
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No request is being answered}
      - alertname: GenpinInvalidRequests
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, code: INVALID_ARGUMENT}
            exp_annotations: {summary: 100% of requests are refused as INVALID_ARGUMENT}

  - name: a cluster without a gateway pages, and one that nobody uses does not
    interval: 1m
    input_series:
      - {series: 'genpin_generation{state="serving"}', values: 7x20}
      - {series: genpin_peak_requests_per_second, values: 0x20}
      - {series: genpin_gateways_ready, values: 2x10 0x10}
    alert_rule_test:
      - {alertname: GenpinNothingAnswered, eval_time: 9m, exp_alerts: []}
      - alertname: GenpinNothingAnswered
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: No request is being answered}

  - name: one answer under the floor, and a catalog that shrinks, are noticed
    interval: 1m
    input_series:
      - {series: genpin_answers_under_floor_total, values: 0x5 1x5}
      - {series: genpin_catalog_items, values: 2000x5 900x5}
    alert_rule_test:
      - {alertname: GenpinLowRecall, eval_time: 4m, exp_alerts: []}
      - {alertname: GenpinCatalogShrank, eval_time: 4m, exp_alerts: []}
      - alertname: GenpinLowRecall
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: An audited answer was under the recall floor}
      - alertname: GenpinCatalogShrank
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The catalog has 900 items, under half of what it had within a day"}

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

  - name: a certificate is noticed 30 days before it expires
    interval: 1m
    input_series:
      - {series: genpin_certificate_expiry_timestamp_seconds, values: 2592120x10}
    alert_rule_test:
      - {alertname: GenpinCertificateExpiring, eval_time: 1m, exp_alerts: []}
      - alertname: GenpinCertificateExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A node's certificate expires in 29d 23h 59m 0s"}

  - name: a replica that is stuck behind the item log is noticed
    interval: 1m
    input_series:
      - {series: genpin_item_log_lag_seconds, values: 0 0 0+60x5}
    alert_rule_test:
      - {alertname: GenpinItemLogLag, eval_time: 4m, exp_alerts: []}
      - alertname: GenpinItemLogLag
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A replica is 4m 0s behind the item log"}

  - name: a lease that is not renewed pages before it ends, and no lease never does
    interval: 1m
    input_series:
      - {series: 'genpin_takedown_lease_timestamp_seconds{instance="a"}', values: 900x20}
      - {series: 'genpin_takedown_lease_timestamp_seconds{instance="new"}', values: 0x20}
    alert_rule_test:
      - {alertname: GenpinTakedownLeaseEnding, eval_time: 9m, exp_alerts: []}
      - alertname: GenpinTakedownLeaseEnding
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The takedown list's lease is not being renewed, and gateways refuse requests when it ends

  - name: another model's lost shard, shrunken catalog and age are alerts too
    interval: 1m
    input_series:
      - {series: 'genpin_model_missing_shards{model="wide"}', values: 2x20}
      - {series: 'genpin_model_catalog_items{model="wide"}', values: 1000x5 400x15}
      - {series: 'genpin_model_catalog_items{model="small"}', values: 100x20}
      - {series: 'genpin_model_generation_age_seconds{model="wide"}', values: 30000x20}
    promql_expr_test:
      - expr: count by (alertname, model) (ALERTS{alertname!="GenpinNoController", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="GenpinShardMissing", model="wide"}', value: 1}
          - {labels: '{alertname="GenpinCatalogShrank", model="wide"}', value: 1}
          - {labels: '{alertname="GenpinGenerationOld", model="wide"}', value: 1}
