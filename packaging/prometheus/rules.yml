# Alerts for allot's five promises. The label `job` names a pool.
#
# While a shard changes owner, two peers may report it. So each figure is first taken as the
# maximum for its shard, and only then summed.
groups:
  - name: allot
    rules:
      - record: lane_shard:allot_lane_due_slot_seconds:max
        expr: max by (job, lane, shard) (allot_lane_due_slot_seconds)
      - record: lane_shard:allot_lane_received_slot_seconds:max
        expr: max by (job, lane, shard) (allot_lane_received_slot_seconds)
      - record: lane:allot_lane_waiting_tasks:sum
        expr: sum by (job, lane) (max by (job, lane, shard) (allot_lane_waiting_tasks))
      - record: lane:allot_lane_due_slots:mean10m
        expr: sum by (job, lane) (delta(lane_shard:allot_lane_due_slot_seconds:max[10m])) / 600
      - record: lane:allot_lane_received_slots:mean10m
        expr: sum by (job, lane) (delta(lane_shard:allot_lane_received_slot_seconds:max[10m])) / 600
      - record: lane:allot_lane_start_wait_seconds:p99_5m
        expr: histogram_quantile(0.99, sum by (job, lane, le) (rate(allot_lane_start_wait_seconds_bucket[5m])))
      - record: job:allot_spent_and_held_slot_seconds:sum
        expr: |
          sum by (job) (max by (job, lane, shard) (allot_lane_spent_slot_seconds))
          + sum by (job) (max by (job, shard) (allot_shard_held_slot_seconds))

      # Shards are scraped at different moments, so allowance that moves between two can be seen
      # twice. Comparing with a later mint absorbs that; the 1 absorbs rounding.
      - alert: AllotOverspent
        expr: |
          job:allot_spent_and_held_slot_seconds:sum offset 1m
          > max by (job) (allot_minted_slot_seconds) + 1
        for: 5m
        labels: {severity: critical, promise: conservation}
        annotations:
          summary: Spent plus held allowance is more than was minted.

      - alert: AllotShardsNotServing
        expr: |
          max by (job) (allot_shards)
          - (sum by (job) (max by (job, shard) (allot_shard_serving)) or max by (job) (allot_shards) * 0)
          > 0
        for: 2m
        labels: {severity: critical, promise: durability}
        annotations:
          summary: "{{ $value }} shards cannot store a task on three disks, or their owners are not scraped."

      - alert: AllotShardShortOfCopies
        expr: max by (job, shard) (allot_shard_whole) == 0
        for: 15m
        labels: {severity: warning, promise: durability}
        annotations:
          summary: Shard {{ $labels.shard }} has not had three whole copies for 15 minutes.

      - alert: AllotTasksUnaccounted
        expr: |
          allot_shard_inherited_tasks + allot_shard_accepted_tasks_total
          - allot_shard_results_total - allot_shard_unfinished_tasks
          != 0
        for: 1m
        labels: {severity: critical, promise: one-result}
        annotations:
          summary: Shard {{ $labels.shard }} has dropped a task, or recorded a second result.

      # Only lanes that had a backlog throughout, and were due at least a slot.
      - alert: AllotLaneOffItsShare
        expr: |
          abs(lane:allot_lane_received_slots:mean10m / lane:allot_lane_due_slots:mean10m - 1) > 0.05
          and lane:allot_lane_due_slots:mean10m >= 1
          and min_over_time(lane:allot_lane_waiting_tasks:sum[10m]) > 0
        for: 10m
        labels: {severity: warning, promise: fairness}
        annotations:
          summary: Lane {{ $labels.lane }} is {{ $value | humanizePercentage }} off its share over 10 minutes.

      - alert: AllotHoldingsNotReturned
        expr: max by (job, shard) (allot_shard_held_by_removed_slot_seconds) > 0
        for: 1m
        labels: {severity: critical, promise: recovery}
        annotations:
          summary: Removed peers have held allowance of shard {{ $labels.shard }} for a minute.

      - alert: AllotShardBehindTheView
        expr: |
          max by (job, shard) (allot_shard_fenced_epoch)
          < on (job) group_left () max by (job) (allot_epoch offset 1m)
        for: 30s
        labels: {severity: critical, promise: recovery}
        annotations:
          summary: Shard {{ $labels.shard }} has not acted on a view that is over a minute old.

      - alert: AllotPeerNotReady
        expr: allot_ready == 0
        for: 5m
        labels: {severity: warning, promise: recovery}
        annotations:
          summary: "{{ $labels.instance }} runs, but is not a caught-up member."

      # Without this, a pool that is wholly down would silence every alert above.
      - alert: AllotPoolSilent
        expr: max by (job) (max_over_time(allot_ready[1d])) unless max by (job) (allot_ready)
        for: 2m
        labels: {severity: critical, promise: recovery}
        annotations:
          summary: No peer of this pool answers a scrape.
