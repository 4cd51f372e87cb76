# The upgrade held an old recovery against later jobs (admin-8)

A model tester of the operator's tools found it on real peers.

**How it showed.** A pool had once run `allot recover --yes` under 0.7.0. At the upgrade, a later job in two lanes became `unknown`, and its follower was cancelled.

**Cause.** A mend gave forced recoveries the checks of a restore. 0.7.0 had left no mark of those checks after a recovery, so that old era looked new. The checks can [take an expired lane for a lost one](attempts-after-going-back.md).

**Fix.** An era is new only if the shard's other mark, which 0.7.0 did move, lacks it too.

**Test.** `LostWritesStoriesTest.aRecoveryUnderTheReleaseBeforeIsNotHeldAgainstLaterJobs`.
