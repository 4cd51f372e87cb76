# Usage said that little was due after a crash (recheck-shares-5)

**Found by** a model tester of the mends, on real peers.

**How it showed.** One peer of five was killed. `/v1/usage` then said that a lane with 16 running tasks was due 0.6 to 3.6 slots in one step of 10 s, in three runs of three. On 91a3c143 the lowest was 12.7. Only the report was wrong.

**Cause.** A lane within its share is due all that it uses, which its decider reads from the fall of its lag. When a silent worker's runs stop counting, the lag leaps up by all their work. That was taken for negative use, and taken off the due until it was paid. [Counting a silent run for 3 s more](main-job-shares-swing.md) brought it out in the tester's case. Before, the leap probably came while the lane still seemed to ask for more than the smaller pool had.

**Fix.** Negative use no longer lowers the due. For a minute it is set against later use that the reports did not show, so that the work of a worker that comes back is not due twice.

**Test.** `MisleadingReportsStoriesTest.aWorkerThatFallsSilentMakesNoLeapInWhatWasDue`. With a worker that stays away, the due fell to 0 before. Its other case passed before, and guards against counting twice. On real peers, the find's script then held in three runs of three, with 15.4 slots at the least, and so did its control.

**Cost.** In five simulated trickles of 10 ms to 3 s, the due rose by 0.2% at most.

**What is left.** If a shard's owner is paused for 7 s and comes back, one step of 10 s can show too much due: 29 slots for 20, in simulation. It was 45 before [lag was carried over a change of owner](lag-leapt-when-a-decider-moved.md). We did not trace the rest. `norDoesAnOwnerThatComesBack` is expected to fail.
