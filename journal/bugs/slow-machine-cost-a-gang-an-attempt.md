# A slow machine cost a gang an attempt (Q74 of 0.9.0, in part)

It was known from a story. A task with `--at-most-once` listed two attempts, though its command ran once.

**Cause.** The first member starts last, and gave its slots back after 2 s, as any task does that gets no allowance.

**Fix.** It waits 15 s, after which a silent peer is removed, and the attempt really has lost a machine. The other members still give up after 2 s, so two gangs cannot hold each other's machines for longer than before.

**What failed.** We first had the shard count no attempt if the first member had not begun. The simulator's check of runs refused that at once: the other members had run, and ran again under the same name.

**Test.** `GangStoriesTest.aMemberThatIsSlowToStartCostsNoAttempt`, which was expected to fail.

**What is left.** `allot task`, `sstat` and `allot exec` see only the first machine. To name another takes a new option and new fields, so that is a feature (`test_machines.py`).
