# A second restart killed a task that still waited for its adoption (core-7 of 0.9.0)

**Found by.** A model tester of the core.

**How it showed.** An at-most-once task waited for its lane's cap after one restart, and ended as `lost` at the next.

**Cause.** Recovery dropped a run that had been frozen for longer than the vigil, even if a live peer had held it all that time.

**Fix.** That check is deleted. Only its shard's refusal, a stop or the janitor's vigil ends a kept run. Renewing the stamp, as the tester proposed, would have charged the wait.

**Test.** `KeptRunTest.theTimeForWhichASuccessorHeldItIsNoPartOfItsWait`.

**Cost and limits.** A peer that takes its runs over and then crashes, at every start, holds them frozen until it is stopped.
