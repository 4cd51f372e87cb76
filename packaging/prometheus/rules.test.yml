# promtool test rules rules.test.yml
rule_files: [rules.yml]
evaluation_interval: 15s
tests:
  - name: overspending
    interval: 15s
    input_series:
      - series: 'allot_minted_slot_seconds{job="allot", instance="a"}'
        values: 1000x40
      - series: 'allot_lane_spent_slot_seconds{job="allot", instance="a", lane="x", shard="0"}'
        values: 600x40
      - series: 'allot_shard_held_slot_seconds{job="allot", instance="a", shard="0"}'
        values: 410x40
    promql_expr_test:
      - expr: count by (alertname, lane, shard) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AllotOverspent"}', value: 1}

  - name: a shard that two peers report is counted once
    interval: 15s
    input_series:
      - series: 'allot_minted_slot_seconds{job="allot", instance="a"}'
        values: 1000x40
      - series: 'allot_lane_spent_slot_seconds{job="allot", instance="a", lane="x", shard="0"}'
        values: 600x40
      - series: 'allot_shard_held_slot_seconds{job="allot", instance="a", shard="0"}'
        values: 400x40
      - series: 'allot_shard_held_slot_seconds{job="allot", instance="b", shard="0"}'
        values: 400x40
    promql_expr_test:
      - expr: count by (alertname, lane, shard) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []

  - name: a shard with no owner, and one that is not whole
    interval: 15s
    input_series:
      - series: 'allot_shards{job="allot", instance="a"}'
        values: 2x80
      - series: 'allot_shard_serving{job="allot", instance="a", shard="0"}'
        values: 1x80
      - series: 'allot_shard_whole{job="allot", instance="a", shard="0"}'
        values: 0x80
    promql_expr_test:
      - expr: count by (alertname, lane, shard) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="AllotShardsNotServing"}', value: 1}
          - {labels: '{alertname="AllotShardShortOfCopies", shard="0"}', value: 1}

  - name: no shard has an owner
    interval: 15s
    input_series:
      - series: 'allot_shards{job="allot", instance="a"}'
        values: 2x40
    promql_expr_test:
      - expr: count by (alertname, lane, shard) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="AllotShardsNotServing"}', value: 1}

  - name: a short failover
    interval: 15s
    input_series:
      - series: 'allot_shards{job="allot", instance="a"}'
        values: 1x40
      - series: 'allot_shard_serving{job="allot", instance="a", shard="0"}'
        values: 1x10 0x2 1x26
      - series: 'allot_shard_whole{job="allot", instance="a", shard="0"}'
        values: 1x10 0x20 1x8
    promql_expr_test:
      - expr: count by (alertname, lane, shard) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: []

  - name: one result too many on one shard
    interval: 15s
    input_series:
      - series: 'allot_shard_inherited_tasks{job="allot", instance="a", shard="0"}'
        values: 5x40
      - series: 'allot_shard_accepted_tasks_total{job="allot", instance="a", shard="0"}'
        values: 0+10x40
      - series: 'allot_shard_results_total{job="allot", instance="a", shard="0"}'
        values: 1+10x40
      - series: 'allot_shard_unfinished_tasks{job="allot", instance="a", shard="0"}'
        values: 4x40
      - series: 'allot_shard_inherited_tasks{job="allot", instance="a", shard="1"}'
        values: 5x40
      - series: 'allot_shard_accepted_tasks_total{job="allot", instance="a", shard="1"}'
        values: 0+10x40
      - series: 'allot_shard_results_total{job="allot", instance="a", shard="1"}'
        values: 2+10x40
      - series: 'allot_shard_unfinished_tasks{job="allot", instance="a", shard="1"}'
        values: 4x40
    promql_expr_test:
      - expr: count by (alertname, lane, shard) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="AllotTasksUnaccounted", shard="1"}', value: 1}

  - name: only a backlogged lane beyond 5% is unfair
    interval: 15s
    input_series:
      - series: 'allot_lane_shards{job="allot", instance="a", lane="near", shard="0"}'
        values: 1x100
      - series: 'allot_lane_due_slot_seconds{job="allot", instance="a", lane="near", shard="0"}'
        values: 0+150x100
      - series: 'allot_lane_received_slot_seconds{job="allot", instance="a", lane="near", shard="0"}'
        values: 0+144x100
      - series: 'allot_lane_waiting_tasks{job="allot", instance="a", lane="near", shard="0"}'
        values: 9x100
      - series: 'allot_lane_shards{job="allot", instance="a", lane="behind", shard="0"}'
        values: 1x100
      - series: 'allot_lane_due_slot_seconds{job="allot", instance="a", lane="behind", shard="0"}'
        values: 0+150x100
      - series: 'allot_lane_received_slot_seconds{job="allot", instance="a", lane="behind", shard="0"}'
        values: 0+135x100
      - series: 'allot_lane_waiting_tasks{job="allot", instance="a", lane="behind", shard="0"}'
        values: 9x100
      - series: 'allot_lane_shards{job="allot", instance="a", lane="unqueued", shard="0"}'
        values: 1x100
      - series: 'allot_lane_due_slot_seconds{job="allot", instance="a", lane="unqueued", shard="0"}'
        values: 0+150x100
      - series: 'allot_lane_received_slot_seconds{job="allot", instance="a", lane="unqueued", shard="0"}'
        values: 0+135x100
      - series: 'allot_lane_waiting_tasks{job="allot", instance="a", lane="unqueued", shard="0"}'
        values: 0x100
    promql_expr_test:
      - expr: count by (alertname, lane, shard) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="AllotLaneOffItsShare", lane="behind"}', value: 1}

  - name: holdings are kept, and a view is ignored
    interval: 15s
    input_series:
      - series: 'allot_epoch{job="allot", instance="a"}'
        values: 1+1x40
      - series: 'allot_shard_fenced_epoch{job="allot", instance="a", shard="0"}'
        values: 0+1x40
      - series: 'allot_shard_fenced_epoch{job="allot", instance="a", shard="1"}'
        values: 3x40
      - series: 'allot_shard_held_by_removed_slot_seconds{job="allot", instance="a", shard="0"}'
        values: 10x40
    promql_expr_test:
      - expr: count by (alertname, lane, shard) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="AllotHoldingsNotReturned", shard="0"}', value: 1}
          - {labels: '{alertname="AllotShardBehindTheView", shard="1"}', value: 1}

  - name: a backlog is unknown while one of the lane's shards is silent
    interval: 15s
    input_series:
      - series: 'allot_lane_shards{job="allot", instance="a", lane="split", shard="0"}'
        values: 2x20
      - series: 'allot_lane_shards{job="allot", instance="b", lane="split", shard="1"}'
        values: 2x10 stale
      - series: 'allot_lane_waiting_tasks{job="allot", instance="a", lane="split", shard="0"}'
        values: 0x20
      - series: 'allot_lane_waiting_tasks{job="allot", instance="b", lane="split", shard="1"}'
        values: 900x10 stale
      - series: 'allot_lane_shards{job="allot", instance="a", lane="unused", shard="0"}'
        values: 1x20
    promql_expr_test:
      - expr: max by (lane) (lane:allot_lane_waiting_tasks:sum)
        eval_time: 2m
        exp_samples:
          - {labels: '{lane="split"}', value: 900}
          - {labels: '{lane="unused"}', value: 0}
      - expr: max by (lane) (lane:allot_lane_waiting_tasks:sum)
        eval_time: 4m
        exp_samples:
          - {labels: '{lane="unused"}', value: 0}

  - name: a peer never joins, so its scrape fails
    interval: 15s
    input_series:
      - series: 'allot_ready{job="allot", instance="a"}'
        values: 1x40
      - series: 'up{job="allot", instance="a"}'
        values: 1x40
      - series: 'up{job="allot", instance="b"}'
        values: 0x40
      - series: 'up{job="other", instance="c"}'
        values: 0x40
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AllotPeerNotReady", instance="b"}', value: 1}

  - name: no scrape has ever worked
    interval: 15s
    input_series:
      - series: 'up{job="allot", instance="a"}'
        values: 0x40
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="AllotPoolSilent"}', value: 1}

  - name: a dead peer alerts, and one that was drained or is under repair does not
    interval: 15s
    input_series:
      - series: 'allot_ready{job="allot", instance="a"}'
        values: 1x64
      - series: 'allot_peers{job="allot", instance="a"}'
        values: 6x4 3x60
      - series: 'up{job="allot", instance="drained:7401"}'
        values: 1x4 0x60
      - series: 'up{job="allot", instance="repair:7401"}'
        values: 1x4 0x60
      - series: 'allot_peer_gone_timestamp_seconds{job="allot", instance="a", host="drained", target="drained:7401", state="left", cordoned="false"}'
        values: _x4 60x60
      - series: 'allot_peer_gone_timestamp_seconds{job="allot", instance="a", host="repair", target="repair:7401", state="dead", cordoned="true"}'
        values: _x4 60x60
      - series: 'allot_peer_gone_timestamp_seconds{job="allot", instance="a", host="dead", target="dead:7401", state="dead", cordoned="false"}'
        values: _x4 60x60
    promql_expr_test:
      - expr: count by (alertname, host, instance) (ALERTS)
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="AllotPeerDied", host="dead"}', value: 1}

  - name: a stopped peer that stays away alerts, and one that comes back or was drained does not
    interval: 1m
    input_series:
      - series: 'allot_peer_gone_timestamp_seconds{job="allot", host="away", state="left", cordoned="false", stopped="true"}'
        values: 0x60
      - series: 'allot_peer_gone_timestamp_seconds{job="allot", host="back", state="left", cordoned="false", stopped="true"}'
        values: 0x10 stale
      - series: 'allot_peer_gone_timestamp_seconds{job="allot", host="drained", state="left", cordoned="false", stopped="false"}'
        values: 0x60
    promql_expr_test:
      - expr: count by (alertname, host) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="AllotPeerNotBack", host="away"}', value: 1}

  - name: one peer keeps failing tasks, and another is set aside for a moment
    interval: 15s
    input_series:
      - series: 'allot_peer_troubles{job="allot", instance="a", host="broken", peer="p"}'
        values: 1x8 stale 1x8 stale 1x20
      - series: 'allot_peer_troubles{job="allot", instance="a", host="hiccup", peer="q"}'
        values: 1x2 stale
    promql_expr_test:
      - expr: count by (alertname, host) (max_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="AllotPeerFailsTasks", host="broken"}', value: 1}

  - name: a peer is out of touch
    interval: 15s
    input_series:
      - series: 'allot_ready{job="allot", instance="a"}'
        values: 0x40
    promql_expr_test:
      - expr: count by (alertname, lane, shard) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AllotPeerNotReady"}', value: 1}

  - name: the pool waits to be resumed
    interval: 15s
    input_series:
      - series: 'allot_awaits_resume{job="allot", instance="a"}'
        values: 0x4 1x20 0x16
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="AllotAwaitsResume"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []

  - name: the whole pool stops
    interval: 15s
    input_series:
      - series: 'allot_ready{job="allot", instance="a"}'
        values: 1x10 stale
    promql_expr_test:
      - expr: count by (alertname, lane, shard) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AllotPoolSilent"}', value: 1}
