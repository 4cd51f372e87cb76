# A limit that was passed in the grace period hid an eviction (core-4)

**Found by** a model tester of the core.

**How it showed.** An evicted task copied its state for a checkpoint, and so passed its memory limit. It failed for good and was charged, although an evicted attempt gives no result.

**Cause.** `CommandRun.exit` reported a run with a breach as one that nobody had stopped, and `TaskRun` then dropped the cause of the stop.

**Fix.** A run that has had SIGTERM counts as stopped, whatever follows. Without the eviction the task might never have come near its limit, and if it does, its next attempt fails. After a cancel or a time limit, the result's reason names both causes.

**Test.** `LimitsTest.oneThatPassesALimitAfterSigtermWasStillToldToEnd`.

**Cost.** A task that passes its time limit and then its memory limit exits with 124, where it had 137.
