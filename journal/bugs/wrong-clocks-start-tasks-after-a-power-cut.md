# Two wrong clocks of five start a task early after a power cut

**Found by.** A tester's storm of wrong clocks, on real peers of e6f682ff, once in 197 timed tasks. That tester had named it as a lead.

**How it showed.** Two of five stable peers were 400 days ahead, and all lost power. Four came back first, both wrong ones among them. A task then started 5 s before its `begin_at_ms`, though [a minority of wrong clocks should change nothing](../../docs/machines.md#clocks). In the simulator, 71 of 100 tasks started an hour early.

**Cause.** By reading, the pool's date does not outlast a restart of all its peers. Until it is confirmed, `PoolClock` gives the peer's own, and two clocks against two confirm nothing. A shard's owner judges begin times by that guess. The code of 0.7.0 also keeps its own clock in such a tie.

**What we tried.** A shard left begin times alone until its peer's date was confirmed. The story below then passed. But a tie can last: in a pool of four, with two clocks only 10 s behind, none of 100 timed tasks had started 20 minutes after a power cut. Without the change, all of them start. That is the likelier fault, so we undid it.

**Fix.** Until its date is confirmed, a peer judges begin times by the earliest clock of a majority, in `PoolClock.passedMs`. Any majority has a right clock, so its earliest is not ahead. A tie then delays a task by as much as the slow clocks are behind, and no longer for ever.

**Tests.** In `DateStoriesTest.twoWrongClocksOfFiveStartNoTaskEarlyAfterAPowerCut`, early starts fall from 71 to 0. `aLastingTieOnlyDelaysTimedTasks` is the pool of four that sank the first try.
