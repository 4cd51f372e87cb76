# Alerts for allot's five promises. The label `job` names a pool, and must begin with "allot".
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
      # A lane's sums are recorded only while all of its shards report: a gap means "unknown".
      - record: lane:allot_lane_all_shards_report:bool
        expr: |
          count by (job, lane) (max by (job, lane, shard) (allot_lane_shards))
          >= bool max by (job, lane) (allot_lane_shards)
      - record: lane:allot_lane_waiting_tasks:sum
        expr: |
          (sum by (job, lane) (max by (job, lane, shard) (allot_lane_waiting_tasks))
            or lane:allot_lane_all_shards_report:bool * 0)
          and lane:allot_lane_all_shards_report:bool == 1
      - record: lane:allot_lane_due_slots:mean10m
        expr: |
          sum by (job, lane) (delta(lane_shard:allot_lane_due_slot_seconds:max[10m])) / 600
          and lane:allot_lane_all_shards_report:bool == 1
      - record: lane:allot_lane_received_slots:mean10m
        expr: |
          sum by (job, lane) (delta(lane_shard:allot_lane_received_slot_seconds:max[10m])) / 600
          and lane:allot_lane_all_shards_report:bool == 1
      - record: lane:allot_lane_start_wait_seconds:p99_5m
        expr: |
          histogram_quantile(0.99, sum by (job, lane, le) (rate(allot_lane_start_wait_seconds_bucket[5m])))
          and lane:allot_lane_all_shards_report:bool == 1
      # With shards out of reach this is too low, so it can miss an excess but not invent one.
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
          description: If `allot ledger` agrees, this is a defect. Keep its output and the logs, and report it.

      - alert: AllotShardsNotServing
        expr: |
          max by (job) (allot_shards)
          - (sum by (job) (max by (job, shard) (allot_shard_serving)) or max by (job) (allot_shards) * 0)
          > 0
        for: 2m
        labels: {severity: critical, promise: durability}
        annotations:
          summary: "{{ $value }} shards cannot store a task on three disks, or their owners are not scraped."
          description: Submissions may be refused. Run `allot status`, and start the peers or free the disks that it names.

      - alert: AllotShardShortOfCopies
        expr: max by (job, shard) (allot_shard_whole) == 0
        for: 15m
        labels: {severity: warning, promise: durability}
        annotations:
          summary: Shard {{ $labels.shard }} has not had three whole copies for 15 minutes.
          description: Check the disks and logs of its replicas, which `allot status --json` lists.

      - alert: AllotTasksUnaccounted
        expr: |
          allot_shard_inherited_tasks + allot_shard_accepted_tasks_total
          - allot_shard_results_total - allot_shard_unfinished_tasks
          != 0
        for: 1m
        labels: {severity: critical, promise: one-result}
        annotations:
          summary: Shard {{ $labels.shard }} has dropped a task, or recorded a second result.
          description: This is a defect. Keep the log and data folder of {{ $labels.instance }}, and report it.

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
          description: Run `allot why` on one of its waiting tasks.

      - alert: AllotHoldingsNotReturned
        expr: max by (job, shard) (allot_shard_held_by_removed_slot_seconds) > 0
        for: 1m
        labels: {severity: critical, promise: recovery}
        annotations:
          summary: Removed peers have held allowance of shard {{ $labels.shard }} for a minute.
          description: Restart the shard's owner, which is its first replica in `allot status --json`.

      - alert: AllotShardBehindTheView
        expr: |
          max by (job, shard) (allot_shard_fenced_epoch)
          < on (job) group_left () max by (job) (allot_epoch offset 1m)
        for: 30s
        labels: {severity: critical, promise: recovery}
        annotations:
          summary: Shard {{ $labels.shard }} has not acted on a view that is over a minute old.
          description: Restart the shard's owner, which is its first replica in `allot status --json`.

      - alert: AllotAwaitsResume
        expr: max by (job) (allot_awaits_resume) == 1
        for: 1m
        labels: {severity: critical, promise: recovery}
        annotations:
          summary: The pool has gone back in time, and starts no task.
          description: Run `allot resume` to see what it has forgotten, and then again with `--yes`.

      # A peer that has never joined cannot check the token, so its scrape fails.
      # One that was drained may stay a target: Prometheus keeps the last list of a URL that fails.
      - alert: AllotPeerNotReady
        expr: |
          max by (job, instance) (allot_ready == 0 or up{job=~"allot.*"} == 0)
          unless on (job, instance) label_replace(
            max_over_time(allot_peer_gone_timestamp_seconds{state="left"}[2m])
              or max_over_time(allot_peer_gone_timestamp_seconds{cordoned="true"}[2m]),
            "instance", "$1", "target", "(.*)")
        for: 5m
        labels: {severity: warning, promise: recovery}
        annotations:
          summary: "{{ $labels.instance }} is down, or is not a caught-up member."
          description: Read its log, and run `allot status --url URL --key FILE` with its URL.

      # A peer that is set aside is tried again each minute, which leaves gaps.
      - alert: AllotPeerFailsTasks
        expr: max by (job, host) (max_over_time(allot_peer_troubles[2m])) > 0
        for: 5m
        labels: {severity: warning, promise: recovery}
        annotations:
          summary: "{{ $labels.host }} cannot start commands, or fails tasks that other peers run."
          description: Run `allot status` for the cause. The pool avoids the peer meanwhile, so its slots are lost.

      # A dead peer is removed from the pool within seconds, and discovery then forgets it.
      - alert: AllotPeerDied
        expr: |
          time() - max by (job, host) (
            max_over_time(allot_peer_gone_timestamp_seconds{state="dead", cordoned="false"}[1m])) < 86400
        for: 5m
        labels: {severity: warning, promise: recovery}
        annotations:
          summary: "{{ $labels.host }} stopped answering, and was removed from the pool."
          description: Its tasks run elsewhere. Start its peer again, or run `allot cordon {{ $labels.host }}` while you repair it.

      - alert: AllotPeerNotBack
        expr: |
          time() - max by (job, host) (
            max_over_time(allot_peer_gone_timestamp_seconds{stopped="true", cordoned="false"}[1m])) < 86400
        for: 30m
        labels: {severity: warning, promise: recovery}
        annotations:
          summary: "{{ $labels.host }} was stopped half an hour ago or more, and has not come back."
          description: Start its peer again, or run `allot cordon {{ $labels.host }}` if it is meant to stay away.

      # Without this, a pool that is wholly down would silence every alert above.
      - alert: AllotPoolSilent
        expr: |
          (max by (job) (max_over_time(allot_ready[1d])) or max by (job) (up{job=~"allot.*"}))
          unless max by (job) (allot_ready)
        for: 2m
        labels: {severity: critical, promise: recovery}
        annotations:
          summary: No peer of this pool answers a scrape.
          description: If the peers run, the Targets page of Prometheus says why, such as a wrong token or certificate.
