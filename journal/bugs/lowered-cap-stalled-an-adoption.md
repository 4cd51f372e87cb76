# A kept task that was wider than its lowered cap stalled its lane (core-2 of 0.9.0)

**Found by.** A model tester of the core.

**How it showed.** After a restart the task stayed frozen, and no other task of its lane started.

**Cause.** Its adoption demanded permits for all its slots, which the cap could never give, and the decider kept the cap free for it.

**Fix.** An adoption demands at most the whole cap, and the lane is then overdrawn, as it was before the restart.

**Test.** `KeptRunsStoriesTest.itGoesOnThoughItIsWiderThanItsLanesLoweredCap`.
