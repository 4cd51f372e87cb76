# A half-written checkpoint was collected (again-1)

A model tester of the last mends found it. The mend for an open `allot exec` shell caused it, so no release had it.

**How it showed.** With `--kill-leftovers`, a script died at the SIGTERM of its time limit, and its program was killed as it saved. The result had 60 of the file's 400 bytes, and did not say so.

**Cause.** `Supervision` took the program for a waived leftover, so its kill did not count.

**Fix.** After SIGTERM, a kill that finds any of the task's own processes counts, as the tester proposed.

**Test.** `PhaseTest.aCheckpointThatIsCutShortIsNotCollectedThoughLeftoversAreWaived`.
