# Large lanes of `main-job` were up to 13% off over its 90 s

**Found by.** A model that ran `allot bench workloads/main-job.json` in turn with 0.6.0, which stayed under 1%. [Earlier timings](../timing-0.7.md) had shown it too.

**Cause.** We printed each leap of a lane's lag, in the simulator and on real peers, and found three. We do not know how much of the first runs' error each made.

1. A cold start leaves all lanes 2 to 4 s behind. That common lag faded only as far as slots idled, so on a full pool it stayed for minutes. Only a lane whose tasks seem brief may start beyond its due to spend lag, and a large lane does so by its budget, before all deadlines. A new owner takes a lane's tasks for brief, as the short ones end first. So a large lane got a tenth more at some later time, at the others' cost.
2. The runs of a suspected worker stopped counting with all their past work, and counted again when it came back. Lag leapt by seconds each way.
3. A new decider threw away the lag of the first shard that it heard, as its due was not yet set. If it took over between those two leaps, it kept only the second. It also claimed the whole sure share for the shards that it had heard.

**Fix.** Common lag fades in about 10 s, unless there is a backlog that slowing cannot even out, which may owe it. A silent run keeps the work that it had done until it is written off. A new decider begins with the gossiped due, and claims only the heard shards' part of the share.

**Tests.** Both are in `StutteringPeersStoriesTest`. In `aLaneThatTurnsBusyIsNotRepaidAStallThatAllLanesHad`, the lane was 6.2% over for 30 s, and is now 1.3% over. The other is `aPeerThatIsSuspectedForAMomentMovesNoLanesShare`. On six of its seeds the worst lane was 4.6 to 8.9% off, and with the last two fixes 0.7 to 3.3%.

**Cost.** A lane is repaid for a dead worker's runs when that worker is removed, and no longer when it is suspected.

**What failed.** Leaving common lag out of the budgets alone gave 5.5% in the first story. A lane that is owed a start also keeps the slots that it frees.

RESULTS

**Leads.** After a pause of all peers for 5 s, a lane with 135 claims counted 2.7 slots, as the pause was taken for transit, and it started more. While a peer's CPU is full, the report compares a lane by its starts even if its tasks are long. It called a lane 100% off that had 2.1 of its 2.3 slots.
