# Usage said that little was due after a crash (recheck-shares-5)

**Found by** a model tester of the mends, on real peers.

**How it showed.** One peer of five was killed. `/v1/usage` then said that a lane with 16 running tasks was due 0.6 to 3.6 slots in one step of 10 s, in three runs of three. On 91a3c143 the lowest was 12.7. Only the report was wrong.

**Cause.** A lane within its share is due all that it uses, which its decider reads from the fall of its lag. When a silent worker's runs stop counting, the lag leaps up by all their work. That was taken for negative use, and taken off the due until it was paid. [Counting a silent run for 3 s more](main-job-shares-swing.md) brought it out in the tester's case. Before, the leap probably came while the lane still seemed to ask for more than the smaller pool had.

**Fix.** Negative use no longer lowers the due. For a minute it is set against later use that the reports did not show, so that the work of a worker that comes back is not due twice.

**Test.** `MisleadingReportsStoriesTest.aWorkerThatFallsSilentMakesNoLeapInWhatWasDue`. With a worker that stays away, the due fell to 0 before. Its other case passed before, and guards against counting twice. On real peers, the find's script then held in three runs of three, with 15.4 slots at the least, and so did its control.

**Cost.** In five simulated trickles of 10 ms to 3 s, the due rose by 0.2% at most.

**What is left.** If a shard's owner is paused for 7 s and comes back, one step of 10 s can show too much due: 29 slots for 20, in simulation. It was 45 before [lag was carried over a change of owner](lag-leapt-when-a-decider-moved.md). We did not trace the rest. `norDoesAnOwnerThatComesBack` is expected to fail.

## Two later finds that stay open

A model tester of the mends found both on real peers. **No fix was tried**, as they came too late in the round, and only a report is wrong. Both repeat in the simulator, and each has a story in `MisleadingReportsStoriesTest` that is expected to fail. We did not rerun the tester's scripts.

**A peer that joins inflates what was due (last-shares-1).** Six lanes ask for 4 slots each, and a peer joins, with no fault. Steps of 10 s showed 5.0 to 5.2 slots due, and once 7.7 on starved cores. Lanes that never waited seemed to get 90 to 95% of their due. Release 0.7.0 has it too. The likely cause is that a shard's new owner carries the last period's due on over the gap (`UsageHistory.carryDuesOn`), while the decider gives the lane's whole due to whichever shard it renews next. So the gap can count twice. `norDoesAPeerThatJoins` shows 5.7 slots, against 4.1 with no join. To check the cause, we left `carryDuesOn` out of a throwaway copy. The highest step fell to 5.0, but another fell to 2.4. So it explains only a part, and cannot simply go. We did not trace the rest.

**A pause after a crash is due twice (last-shares-2).** One worker crashes, and 55 s later another is paused for 11 s. A lane that asked for 2 slots was then due 13.7 to 16.9 in one step, in three runs of three. The fix above brought this in, and it stays because a due of 0 for over a minute was worse. `LaneAccount.beyondTakenBackMs` renews its deadline only if the work that is newly taken back exceeds what it still holds. A smaller amount inherits the first deadline, and is forgotten before its worker returns. `aPauseAMinuteAfterACrashIsNotDueTwice` shows 16.7 slots. Pauses that began 53, 55 and 57 s after the crash showed the leap, and those at 30, 50, 59 and 80 s did not. In a throwaway copy that renewed the deadline for any amount over 20 slot-seconds, the leap was gone, which confirms the cause. To renew it at every negative use would let noise keep the credit for ever, so each amount probably needs a deadline of its own.

## A later try

Work that is taken back is now kept in two generations of a minute each, so no amount inherits an earlier one's deadline. That mended last-shares-2, and its story passes.

A first try (dea308b1f) counted a fall in lag as use only if one of the lane's tasks had ended in the last 5 s. It passed that story too, but lost what was due during a change of owner: `SumsStoriesTest.aNewOwnerLosesNoDues` got 97.5%. It was removed.

Neither mended the other two. With the first try, a peer that joins gave steps from 3.0 to over 5 slots for 4, and an owner that came back gave 15.3 and then 29.8 for 20. There a shard carries its last due on, while the decider gives the lane's due to whichever shard it renews next. A mend would have the decider count dues for each shard, and drop those of a silent one. That was not built.

## The mend (Q73 and page-2 of 0.9.0)

The two causes hid each other. The decider gave a lane's whole due to the shard that it renewed first, so one shard's rate was anything from nothing to all of it, and a new owner carried that rate on. Now the due is spread by the time for which each shard has waited, and a new owner carries nothing on. A change of owner then loses only that shard's part of a second or two.

Three lanes ran on five stable peers and three workers, in eight seeds each with a full and a half-empty pool. These are the lowest and highest due in a step of 10 s, over the true one:

| Design | A peer joins | Is paused for 7 s | Crashes | Steps over 20% off, of 1,152 |
| --- | --- | --- | --- | --- |
| Before | 0.89 to 1.18 | 0.79 to 1.49 | 0.85 to 1.43 | 38 |
| Even parts, carried on | 0.94 to 1.10 | 0.82 to 1.49 | 0.88 to 1.43 | 15 |
| Even parts, kept for each shard, and not carried on | 0.94 to 1.06 | 0.78 to 1.12 | 0.85 to 1.07 | 1 |
| **Parts by time waited, and not carried on** | 0.90 to 1.10 | 0.73 to 1.11 | 0.79 to 1.07 | 5 |

The last keeps nothing for each shard, so nothing is lost when a trickle leaves one. `norDoesAPeerThatJoins` and `norDoesAnOwnerThatComesBack` were expected to fail, and pass. page-2 was seen once on real peers, and was not run again.

**Cost.** The error now leans low: over the 80 s around a fault, a lane's due was 94 to 102% of what it got, where it was 97 to 112%. With three of five peers down for 12 s, every design gave steps from 0 to twice the due.

On real peers, a model tester later saw a lone lane's due 3% low after four kills, and 23% low after ten double faults. That is not mended.
