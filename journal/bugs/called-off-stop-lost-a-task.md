# The swarm took a called-off stop's lost task for a fault (fault seed 667)

**Found by.** The fault swarm, as the only failure of seeds 1 to 4,000 on 10ff663a.

**How it showed.** An at-most-once task ended as `lost` while its peer was a member.

**Cause.** The check was out of date. A stop's task wait had killed the run, and the stop was then called off. Such a peer used to restart, and now works on. The task may not run again, so `lost` is right.

**Fix.** `CommitCheck` allows that only if `RunCheck` saw that very attempt killed after a task wait had run out. It takes nothing from the result's own reason. A [second reader](../reading-changed-tests.md) found it justified.

**Test.** `StopRequestStoriesTest` has the case. The seed is still in `SwarmTest`, but no longer reaches it.
