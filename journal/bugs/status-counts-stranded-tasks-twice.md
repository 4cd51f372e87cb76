# The status showed a busy lane as running nothing

**Found by** `OperationsTest`, which hung twice on a loaded machine. The second time its pool was still up, and could be asked.

**How it showed.** On four peers of one slot, `batch` had two tasks at full speed and two at 0% beside `web`. The status said that `batch` ran 0 slots and waited for its share, and that 2 of 4 slots were in use. `why`, which goes by gossip, said 2.

**Cause.** A shard counted what a lane is given as what it holds less what is slowed. Stranded tasks are already left out of what it holds, so they were taken off twice. A shard's count stops at zero, so it showed only where a stranded task and a running one shared a shard. The test's keys are random, and decided that. The fault is in 0.5.0 too.

**Wrong guess.** The figures stayed wrong for minutes, so we first looked for stale gossip, and for a peer that had stopped being an owner.

**Fix.** The meter gives the slots that its tasks are given, which it already kept.

**Test.** `StatusStoriesTest.tasksThatStandStillBesideALenderTakeNothingOffTheCountOfTheOthers`.
