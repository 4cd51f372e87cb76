# A sick further machine failed tasks for good (ranks-3 of 0.9.0)

**Found by.** A model tester of the workers.

**How it showed.** A further machine lost a mount. The task failed with no second attempt, and `--health-check` had not run.

**Cause.** The check followed only a peer's own failed run, and a further member is always killed.

**Fix.** A further member that has had ranks runs the check before it reports. If that fails, and the command has failed, the attempt is its peer's fault.

**Test.** `GangRollTest`. The member's side was shown by the tester's script.

**Cost and limits.** On peers with a health check, each such task's result waits for one check.
