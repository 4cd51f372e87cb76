# A slowed task was killed before it had saved

Id: K53. The black box's `grace-when-slowed` found it.

**How it showed.** A borrower needed 4 s of CPU to save, had a grace period of 6 s, and was killed first in 3 runs of 5. 626f1ff9 weakened the manual to match.

**Cause.** A task that is told to end outweighs other borrowers, but not lenders, so it got about 0.7 of a slot. Its grace period ran by the clock, also while it was suspended.

**Fix.** The grace period leaves out time kept from a CPU and time suspended, as the time limit does. It grows at most tenfold, and never past a stopping peer's own. The owner, which gives up on a cancel 30 s after the grace period,
counts a slowed task's time as a tenth. Running the task at full speed would have slowed lenders within their sure share.

**Measured** on one peer of four cores, with the scenario's load and five cancels: 0.5.0 killed the task unsaved each time. Now it saved each time, after 7.1 to 8.1 s, and once after 19.6 s.

**Tests.** `TaskRunTest.theGracePeriodLeavesOutTimeKeptFromACpuAndTimeSuspended` and `aGracePeriodEndsThoughTheTaskNeverGetsACpu`.
