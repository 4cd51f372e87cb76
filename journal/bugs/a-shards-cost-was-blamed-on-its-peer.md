# A shard's cost was blamed on its peer

Id: Q39 of 0.9.0, in part. A run on 4,000 real workers showed it.

**How it showed.** One job stalled five stable peers in turn. Some were relieved of their duties for it, with advice to check their CPU and network. Nothing named the job's shard or lane.

**Cause.** A second silence led to a relief whatever the peer had been doing, and nothing recorded what a turn was spent on.

**Fix.** A silence that the thread's own CPU time explains leads to no relief. `ShardCosts` times the shards' steps. Once those of over 50 ms add up to a second within a minute, the log and the status name the shard, the lane and the kind of work, in place of the advice. A silent peer is still passed over as soon as before.

**What failed.** Such a lane first also rested for ten times as long as its step. That dropped the read with which a cancel begins, and large requests could renew the rest for good. Commit 9e22a6a1f has it, and 5f3e660f3 removes it.

**A peer with no shard left** at first sent no report, so only its log named the cause, in just the case that the fix was for. It now tells the owners for as long as it remembers the cost.

**Tests.** `ReliefStoriesTest.norDoSilencesThatItsOwnWorkExplainsCostItThem`, which failed before, `LaneTurnsTest`, and `StepSizeStoriesTest.theStatusNamesTheShardThatCostItsHeirAllItsShards`.
