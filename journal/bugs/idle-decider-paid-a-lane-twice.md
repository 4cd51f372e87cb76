# A decider that had stood aside paid a lane twice (main-job)

**Found by.** Our timings of `main-job` on an idle machine. After [the first mends](main-job-shares-swing.md), its worst large lane was still 7.7, 0.4 and 12.8% off. In turn with it, 0.7.0 gave 6.1, 1.0 and 1.0%.

**How it showed.** We had real peers print each lane's lag every second. On six peers, two lanes leapt from no lag to the bound of 8 s when a peer's probation ended. They then got 25 and 18% too much over 30 s. On ten starved peers it happened three times in one run.

**Cause.** A peer that owns no shard decides for no lane, and stops its ticks. A report that was already on its way still made it a decider, as a shard may hear of a view first. Only a tick ends such a decider. When the peer got the lane back 30 s later, that decider credited it with 30 s of its due, which the other decider had paid already.

**Wrong guesses.** We first took it for the repayment of the cold start, and then for ledgers that could not hold a debt. Printing the age of each shard's report at the leap settled it.

**Fix.** A decider whose shards have all been silent for 3 s is dropped at a new view, and at a report that comes ahead of its view. That also covers a peer that was paused. A new decider reads the lag from the ledgers.

**Cost.** A lane whose decider was paused for over 3 s, through a change of view, is not repaid for that time.

**Test.** In `SchedulerTest.aLaneEarnsNothingHereWhileAnotherPeerDecidesForIt`, the lane got 29.85 s of its due without the fix.
