# Singletons of different lanes overlapped, and a restore shuffled them (keeper-1 and keeper-9)

The author of [the lines](../lines-of-singletons.md) found both by reading. They were never released.

**How it showed.** Two singletons of one name that were sent at once to different lanes ran together. After a restore, the jobs that their line had forgotten ran in the order in which they joined it again.

**Cause.** Each lane had its own lines, as a line for the whole pool would let one team block another. Only the line knew a job's place.

**Fix.** A line belongs to the lane or group of its sender's token, so it spans just the lanes in which that token could have cancelled the other job anyway. It goes by that path, as a lane that gets children gets another id, which first split its line (lines-3). Groups have no shards, so shard 0 keeps all lines. `sbatch` reads its token's lane from `/v1/rights`, and waits by id only for namesakes of other lines. To wait by id for one of its own line could end in a cycle.

Each queue now stores its place before its task is confirmed. In each new era, shard 0 gives no turn until every shard has had its queues join again. A job that is running then keeps the turn.

**A wrong guess.** A claim in a backup first counted as running. A model tester's chains, whose jobs also follow each other, then hung after a restore in 2 of 24 lines, as a later job kept the turn while it waited for an earlier one. Now only a claim of the shard's present life counts.

**Other options.** These were only reasoned about. Ordering by the date of acceptance would rest on clocks. Standing in a lane's line and in a group's could end in a cycle.

**Cost.** A singleton's answer takes a further commit. All singletons wait while shard 0 is away, and after a restore or a forced recovery, while any shard is. Singletons that tokens of different lanes send at one moment count as different users'.

**What is left.** The search for cycles does not know the lines. After a restore, a singleton's wait for an earlier job is checked again, and then includes that job's rerun, which stands behind it. By reading, a forced recovery can likewise bring back a job that a running singleton's other tasks wait for. Three rules were weighed, and none was built:

| Rule | Why not |
| --- | --- |
| A job that waits for others holds up no later one. | It cannot deadlock, but two jobs that wait for the same one then race for the turn. |
| A rerun goes first. | It then deadlocks with an earlier job of the line that it waits for. |
| A rerun takes its job's old place. | That is right, but needs the place in the job's record and in the rerun's request. |

**Tests.** `SingletonStoriesTest` has the old expected failure as a plain test, restores, three ways of losing the lines' shard, and an expected failure for the rerun.

**Still open.** A model tester of these mends saw keeper-1's script fail in 2 of 4 runs at 05d9a5ab8, on crowded cores, with 1 and 2 of 24 lines stuck after a restore. Before the mends it was 6 and 8. One job waits only for its turn, and the next only for that job. The cause is not found, so no story shows this form.
