# The pool stopped for good, with most of its allowance unspent (shares-1)

**Found by** a model tester of fairness, on three real peers with two GPUs each.

**How it showed.** Sixty lanes each queued tasks of 8 slots and one GPU. After a minute or two all six running tasks were suspended for allowance, and stayed so. The owners held 89% of all that had been minted. With whole-peer tasks of 128 slots, no task got even its first deposit.

**Cause.** A shard is refilled by other shards or by the mint, and both ways could be shut at once. A shard kept 30 s for every slot that it wanted, and it wanted one task for each lane with any waiting. That sum has no bound, so no shard had a surplus. The mint waits until the shards hold under two rounds, and the idle shards alone held more. Top-ups and deposits were also paid whole or not at all.

**Fix.** `Rations` divides a round and a half among the shards' needs: a base for each shard, then running tasks, then waiting ones. The mint counts at most a quarter of a round of lanes' floats, which no other lane's task can reach. So while the mint rests, at least a quarter of a round is some shard's surplus. Deposits and top-ups are paid as far as the shard can. A wide task that starts on a short deposit counts as running, so its shard is refilled first.

| Option | Why not |
| --- | --- |
| Mint until every shard has what it wants | Demand would enlarge the budget. `Means.FIXED_BUDGET` forbids it. |
| Keep one whole deposit of the widest possible task for each shard, on top of two rounds | It was my first design. With 64 shards and peers of 128 slots it nearly triples what is minted ahead, and `FrozenHoldingsTest` holds the mint to two rounds. |
| Give whole deposits to shards in turn | The turns, and not the deadlines, would decide which lane starts. Only reasoned about. |

**Cost.** Nothing changes while the needs add up to under three times the pool's slots. Beyond that, a wide task can start with about a second of allowance, and be suspended until its top-up comes.

**Tests.** In `MintStoriesTest`, `tasksThatWaitKeepNoAllowanceFromThoseThatRun` and `wholePeerTasksStartThoughEveryShardHasSomeWaiting`. Both failed before the fix.
