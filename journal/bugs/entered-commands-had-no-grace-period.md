# Ranks and entered commands had no grace period (ranks-1 and ranks-9 of 0.9.0)

**Found by.** A model tester of the workers.

**How it showed.** Checkpoints were cut on an evicted or drained further machine, and in the steps of `salloc`.

**Cause.** SIGTERM ended the cell's placeholder, the cell counted as empty, and all that had entered it was killed.

**Fix.** After SIGTERM a run lasts while it has entered commands, under the same freezes and limits.

**Test.** `PhaseTest.anEnteredCommandHasTheGracePeriodThoughTheTasksOwnProcessesHaveEnded`.

**Cost and limits.** An open `allot exec` whose shell ignores SIGTERM makes a cancel take its whole grace period.
