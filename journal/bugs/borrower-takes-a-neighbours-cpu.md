# On peers that share cores, a borrower takes a neighbour's CPU (first-look-2, K63, K65)

**Open.** No fix was tried.

**Found by.** A model that took a first look at 0.5.0. The [journal of CPU weights](../cpu-weights.md) had suspected it.

**How it shows.** Four peers of one slot share four quiet cores. Two backlogged lanes are at 3:1, and each task of the light one keeps 16 processes busy. The heavy lane gets 53 to 59% of the CPU and pays for 75%. With one process a task it gets 75%.

**Cause.** Each peer's tasks lie under a parent cgroup, and all the parents weigh the same. So a slowed task is level with a neighbour's task at full speed. The test shows that much; that it is the whole cause of the real run was not traced. K63's other half, two lenders on one core, is the kernel's placement and has no test.

**Idea.** Weigh each parent by the speeds of its tasks, or give a host's peers one parent.

**Test.** `SpeedTest.aTaskAtFullSpeedComesBeforeTheSlowedOneOfAnotherPeer`. The borrower gets as much CPU as the lender, where one on the same peer gets under a fifth.
