# Singletons of different lanes overlapped, and a restore shuffled them

The author of [the lines](../lines-of-singletons.md) found both by reading. They were never released.

**How it showed.** Two singletons of one name that were sent at once to different lanes ran together. After a restore, the jobs that their line had forgotten ran in the order in which they joined it again.

**Cause.** Each lane had its own lines, as a line for the whole pool would let one team block another. Only the line knew a job's place.

**Fix.** A line belongs to the lane or group of its sender's token, so it spans just the lanes in which that token could have cancelled the other job anyway. Groups have no shards, so shard 0 keeps all lines. `sbatch` reads its token's lane from `/v1/rights`, and waits by id only for namesakes of other lines. To wait by id for one of its own line could end in a cycle.

Each queue now stores its place before its task is confirmed. After going back in time, shard 0 gives no turn until every shard has had its queues join again. A job that is running then keeps the turn.

**Other options.** These were only reasoned about. Ordering by the date of acceptance would rest on clocks. Standing in a lane's line and in a group's could end in a cycle.

**Cost.** A singleton's answer takes a further commit. All singletons wait while shard 0 is away, and after it has gone back in time, while any shard is. Singletons that tokens of different lanes send at one moment count as different users'.

**Tests.** `SingletonStoriesTest` has the old expected failure as a plain test, a restore, and three ways of losing the lines' shard.
