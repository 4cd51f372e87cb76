# Large lanes of `main-job` were up to 13% off over its 90 s

**Found by.** A model that ran `allot bench workloads/main-job.json` in turn with 0.6.0, which stayed under 1%. [Earlier timings](../timing-0.7.md) had shown it too.

**Cause.** We printed each leap of a lane's lag, in the simulator and on real peers, and found three. We do not know how much of the first runs' error each made.

1. A cold start leaves all lanes 2 to 4 s behind. That common lag faded only as far as slots idled, so on a full pool it stayed for minutes. Only a lane whose tasks seem brief may start beyond its due to spend lag, and a large lane does so by its budget, before all deadlines. A new owner takes a lane's tasks for brief, as the short ones end first. So a large lane got a tenth more at some later time, at the others' cost.
2. The runs of a suspected worker stopped counting with all their past work, and counted again when it came back. Lag leapt by seconds each way.
3. A new decider threw away the lag of the first shard that it heard, as its due was not yet set. If it took over between those two leaps, it kept only the second. It also claimed the whole sure share for the shards that it had heard.

**Fix.** The lag that every backlog has fades in about 10 s, unless there is a backlog that slowing cannot even out, which may owe it. A new decider begins with the gossiped due, and claims only the heard shards' part of the share. A silent run's past work now counts for 3 s more, by when most suspects are back. Work that is really lost is repaid that much later.

**Tests.** Both are in `StutteringPeersStoriesTest`. In `aLaneThatTurnsBusyIsNotRepaidAStallThatAllLanesHad`, the lane was 6.2% over for 30 s, and is now within 5%. The other is `aPeerThatIsSuspectedForAMomentMovesNoLanesShare`. Its worst lane was 7.7% off, and is now within 5%. Before the second cause was mended, five of its eight seeds failed. Seed 7 had [other causes](lag-leapt-when-a-decider-moved.md), which are mended too.

**What failed.** Leaving common lag out of the budgets alone gave 5.5% in the first story. A lane that is owed a start also keeps the slots that it frees.

Fading the mean lag, and not the least, put the tiny lanes of `many-light-lanes.json` up to 14% off.

We had a silent run keep its work until it is written off. With that and the third fix, six seeds of the second story went from 4.6 to 8.9% off to 0.7 to 3.3%. But lost work was then repaid later, and `FrozenHoldingsTest` found lanes 6 to 9% off after a crash. We undid it.

**On real peers.** On 32 quiet cores, the finished mends kept every lane that is due 20 slots within 1.5% in nine runs of nine. [The checks of 0.8.0](../checks-of-0.8.md#what-the-fixes-cost) have them. Our first runs had said little. They had that undone change, and lacked the first fix. On six cores, one uncut `main-job` had its large lanes within 1.8%. With 8 peers, a pause of 2 s and a window of 30 s, they were 7.6 and 11.4% off before, and 3.9, 15.7, 2.8 and 3.7% after. In the run with 15.7%, the lane had been short by about as much in the cold start.

**Leads.** After a pause of all peers for 5 s, a lane with 135 claims counted 2.7 slots, as the pause was taken for transit, and it started more. While a peer's CPU is full, the report compares a lane by its starts even if its tasks are long. It called a lane 100% off that had 2.1 of its 2.3 slots.
