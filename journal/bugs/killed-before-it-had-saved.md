# A slowed task was killed before it had saved

Id: K53. The black box's `grace-when-slowed` found it.

**How it showed.** A borrower needed 4 s of CPU to save, had a grace period of 6 s, and was killed first in 3 runs of 5. 626f1ff9 weakened the manual to match.

**Cause.** A task that is told to end outweighs other borrowers, but not lenders, so it got about 0.7 of a slot. Its grace period ran by the clock, also while it was suspended.

**Fix.** The grace period leaves out time kept from a CPU and time suspended, as the time limit does. It grows at most tenfold, and never past a stopping peer's own. The owner, which gives up on a cancel 30 s after the grace period,
counts a slowed task's time as a tenth. Running the task at full speed would have slowed lenders within their sure share.

**Measured** on one peer of four cores, with the scenario's load and five cancels: 0.5.0 killed the task unsaved each time. Now it saved each time, after 7.1 to 8.1 s, and once after 19.6 s.

**That was not enough.** On idle cores the scenario then passed only 2 seeds of 5. The task saved, but only after the 15 s that a cancel waits, once the lenders had ended. We first guessed that four lenders had landed on its peer. The records showed three on each, and a speed of 0.7. So the task had its speed on paper only. That fits [the kernel's placement](../cpu-weights.md#two-lenders-on-one-core): on a lender's core, a weight of at most 840 stands against 12,800, and brings 6%.

**Second fix.** While a slowed task that is told to end is behind its due, it weighs as much as a task at full speed, and its group is not idle. The kernel then tends to move it to the borrowers' core. If it stays, it gets up to half of the lender's, for no more than its speed and its grace period. On idle cores, `grace-when-slowed` then passed seeds 1 to 10. Doing so for every slowed task would cost lenders that much all the time.

**Tests.** `CpuShareTest.aSlowedTaskThatIsToldToEndGetsItsDueEvenOnALendersCore`, whose last case is the old behaviour, and `CpuWatchTest` on a real process. `TaskRunTest.theGracePeriodLeavesOutTimeKeptFromACpuAndTimeSuspended` and `aGracePeriodEndsThoughTheTaskNeverGetsACpu`.
