# One peer failed a task that three should (storm-2 and ranks-8 of 0.9.0)

**Found by.** A model tester of the core under faults.

**How it showed.** A worker's health check failed three times, and the task failed for good. So did a task on two machines, of which one had a full disk.

**Cause.** Only faults before a launch counted once for each peer.

**Fix.** Faults after a launch do too, up to 20 attempts. The bound is lower than that for launches, as such attempts run for free, and the task may be what breaks its peer.

**Test.** `RetriesTest`.

**Cost and limits.** A task on several machines is known by its first peer alone. So one sick further machine can still fail it under three different first ones, and at once if it may run at most once.
