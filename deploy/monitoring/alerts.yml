# For one cluster, scraped under the job name "genpin". docs/monitoring.md says what to do about each.
groups:
  - name: genpin-answers
    rules:
      - alert: GenpinRefusing
        # Invalid requests are the caller's fault, and do not count.
        expr: |
          sum(rate(genpin_refusals_total{code!~"INVALID_ARGUMENT|NOT_FOUND"}[2m]))
            / sum(rate(genpin_requests_total[2m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused"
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
        expr: min(avg_over_time(genpin_live_recall_worst[5m])) < 0.95
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Audited answers stay under the recall floor
      - alert: GenpinShardMissing
        expr: |
          max(genpin_shards) - max(genpin_shards_ready{generation="serving"}) > 0
            and max(genpin_generation{state="serving"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no ready replica"
      - alert: GenpinGatewayFenced
        expr: genpin_permit_held == 0 and genpin_floor_generation > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot confirm the serving generation, and refuses requests"

  - name: genpin-rollouts
    rules:
      - alert: GenpinRolloutStuck
        expr: max(genpin_rollout_age_seconds) > 1800
        labels: {severity: ticket}
        annotations:
          summary: "A rollout has been under way for {{ $value | humanizeDuration }}"
      - alert: GenpinGenerationOld
        # Three missed publishes, at one every two hours. Set it to suit your training.
        expr: max(genpin_generation_age_seconds) > 6 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "The serving generation is {{ $value | humanizeDuration }} old"
      - alert: GenpinNoController
        expr: absent(genpin_controller_leader == 1)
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
      - alert: GenpinNodeProblem
        expr: max(genpin_problems) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Nodes report problems, which `genpin status` lists
      - alert: GenpinNoRoomForRollout
        expr: |
          genpin_memory_bytes / genpin_memory_limit_bytes > 0.6
            and genpin_resident_generations == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} may lack the memory for a second generation"
