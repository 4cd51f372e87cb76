# Sums of charges left something out, and did not say so (reports-9, clients-25)

**Found by** the model testers of faults known from other schedulers, of the clients and of the operator's tools (as a lead). I found the last by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Four attempts of one CPU-second each were charged in full, beside 985 ms of CPU. | A claim carried its earlier attempts' charge, but not their CPU time. | It carries both, so a result's `cpu_ms` covers what its `charged_ms` does. |
| With a shard away, `usage --by` said after 30 s that no peer could be reached. | The gateway gave each shard 15 s more for reading, also one that had no owner. Clients wait for 15 s in all. | A shard that waits for disks is named at once. |
| Once that reply came, CSV had the low sums, and the exit code was 0. | Only standard error had a note. | The command exits with 1, and CSV of charges has no rows. |
| While a shard purged a dead lane, it counted no lane's charges. | The test was for the shard, and not for the lane. | It compares the lane's serial. |
| On a full disk, the last minute's charges were missing. | A reading stores them first, which a full disk must not. | There it takes them from memory, and starts again if they are stored meanwhile. |

**Tests.** `SumsStoriesTest`, `ChargesTextTest`, and in `ChargeHistoryTest` `aFullDiskLeavesNoChargeOut` and `aShardThatPurgesADeadLaneStillCountsTheOthers`.
