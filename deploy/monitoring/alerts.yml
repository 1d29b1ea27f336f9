# For one cluster, scraped under the job name "genpin". docs/tasks/monitor.md says what to do about each.
groups:
  - name: genpin-answers
    rules:
      - alert: GenpinNothingAnswered
        # Whatever the cause: no gateway, a model that finds every request invalid, or traffic that has vanished.
        # The controllers may be lost too, and their figures with them.
        expr: |
          (sum(rate(genpin_requests_total{outcome!="refused"}[1m])) or vector(0)) == 0
            and max(max_over_time(genpin_generation{state="serving"}[1d])) > 0
            and (
              (max(genpin_peak_requests_per_second) or max(last_over_time(genpin_peak_requests_per_second[1d]))) >= 1
                or (max(genpin_gateways_ready) or max(genpin_permit_held) or vector(0)) == 0
            )
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No request is being answered
      - alert: GenpinRefusing
        # Invalid and cancelled requests are the caller's doing, and do not count.
        expr: |
          sum by (code) (rate(genpin_refusals_total{code!~"INVALID_ARGUMENT|NOT_FOUND|CANCELLED"}[2m]))
            / scalar(sum(rate(genpin_requests_total[2m]))) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused as {{ $labels.code }}"
      - alert: GenpinInvalidRequests
        # So many are more likely the model's fault than the callers'.
        expr: |
          sum by (code) (rate(genpin_refusals_total{code=~"INVALID_ARGUMENT|NOT_FOUND"}[2m]))
            / scalar(sum(rate(genpin_requests_total[2m]))) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused as {{ $labels.code }}"
      - alert: GenpinPartialAnswers
        expr: |
          sum(rate(genpin_requests_total{outcome="partial"}[2m]))
            / sum(rate(genpin_requests_total[2m])) > 0.001
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of answers lack a shard"
      - alert: GenpinSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(genpin_request_seconds_bucket[2m]))) > 0.04
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "p99 latency is {{ $value | humanizeDuration }}"
      - alert: GenpinLowRecall
        expr: sum(increase(genpin_answers_under_floor_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: An audited answer was under the recall floor
      - alert: GenpinShardMissing
        expr: |
          max(genpin_shards) - max(genpin_shards_ready{generation="serving"}) > 0
            and max(genpin_generation{state="serving"}) > 0
            or max by (model) (genpin_model_missing_shards{model!="default"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no ready replica"
      - alert: GenpinGatewayFenced
        # One that has just started has heard of no floor. Only a leader's record shows that there is none.
        expr: |
          genpin_permit_held == 0 and (genpin_floor_generation > 0 or genpin_etcd_reachable == 0)
            or genpin_permit_held == 0 and on () absent(genpin_shards)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot confirm the serving generation, and refuses requests"
      - alert: GenpinTakedownLeaseEnding
        expr: max(genpin_takedown_lease_timestamp_seconds > 0) - time() < 300
        labels: {severity: page}
        annotations:
          summary: The takedown list's lease is not being renewed, and gateways refuse requests when it ends

  - name: genpin-rollouts
    rules:
      - alert: GenpinRolloutHeld
        expr: max(genpin_rollout_held) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A rollout waits for an operator, and `genpin status` says why
      - alert: GenpinCatalogShrank
        expr: |
          max(genpin_catalog_items) > 0 < 0.5 * max(max_over_time(genpin_catalog_items[1d]))
            or max by (model) (genpin_model_catalog_items{model!="default"}) > 0
              < 0.5 * max by (model) (max_over_time(genpin_model_catalog_items[1d]))
        labels: {severity: ticket}
        annotations:
          summary: "The catalog has {{ $value | humanize }} items, under half of what it had within a day"
      - alert: GenpinRolloutStuck
        expr: max(genpin_rollout_age_seconds) > 1800
        # After `recover`, a generation of any age is acknowledged again.
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "A rollout has been under way for {{ $value | humanizeDuration }}"
      - alert: GenpinGenerationOld
        # Three missed publishes, at one every two hours. Set it to suit your training.
        expr: |
          (max(genpin_generation_age_seconds)
            or max by (model) (genpin_model_generation_age_seconds{model!="default"})) > 6 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "The serving generation is {{ $value | humanizeDuration }} old"
      - alert: GenpinNoController
        # One that finds no record in etcd exports none of the cluster's figures.
        expr: absent(genpin_controller_leader == 1) or absent(genpin_shards)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: No controller leads, so rollouts and takedowns cannot finish

  - name: genpin-nodes
    rules:
      - alert: GenpinNodeDown
        expr: up{job="genpin"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: GenpinEtcdUnreachable
        expr: count(genpin_etcd_reachable == 0) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes cannot reach etcd"
      - alert: GenpinItemLogLag
        expr: max(genpin_item_log_lag_seconds) > 30
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "A replica is {{ $value | humanizeDuration }} behind the item log"
      - alert: GenpinNodeProblem
        expr: max(genpin_problems) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Nodes report problems, which `genpin status` lists
      - alert: GenpinCertificateExpiring
        expr: min(genpin_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A node's certificate expires in {{ $value | humanizeDuration }}"
      - alert: GenpinDamagedFile
        # A node that finds one at each start has the same count as before.
        expr: increase(genpin_damaged_files_total[1h]) > 0 or changes(genpin_last_damage_timestamp_seconds[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found a damaged file on its disk"
      - alert: GenpinNoRoomForRollout
        expr: |
          genpin_memory_bytes / genpin_memory_limit_bytes > 0.6
            and genpin_resident_generations == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} may lack the memory for a second generation"
