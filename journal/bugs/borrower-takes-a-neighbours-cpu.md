# On peers that share cores, a borrower takes a neighbour's CPU (first-look-2, K63, K65)

**Found by.** A model that took a first look at 0.5.0. The [journal of CPU weights](../cpu-weights.md) had suspected it.

**How it shows.** Four peers of one slot share four quiet cores. Two backlogged lanes are at 3:1, and each task of the light one keeps 16 processes busy. The heavy lane gets 53 to 59% of the CPU and pays for 75%. With one process a task it gets 75%.

**Cause.** Each peer's tasks lay under a parent cgroup, and all the parents weighed the same. So a slowed task was level with a neighbour's task at full speed, and a task of many processes took a part of every core.

**Fix.** Under cgroup v1, the cells of peers with the same key file and the same cores lie side by side in one group; see `SharedCores`. A slot is a part of a core by all their slots together. Under version 2, peers that share a cgroup get no controllers at all.

| other option | why not |
| --- | --- |
| Weigh each parent by the sum of its tasks | A task that sleeps would lend its great weight to a borrower beside it. It also takes two writes for each launch. |
| One group for all of a host's peers | Unrelated pools would starve each other's borrowers. |

We had only three cores, on a machine with a load of 50 to 80. With three peers of one slot, the heavy lane got:

| its due | 0.5.0 | now | one peer of three slots |
| --- | --- | --- | --- |
| 75% | 60% | 68% | 69% |
| 67% | 49% | 59% | not run |

**Open in part.** Such peers now do as well as one peer, which still misses the due. The find's own script gives 67%, on idle cores too, so we were wrong to blame the load. That is the rest of K63 and K65.

The cause is [two lenders on one core](../cpu-weights.md#two-lenders-on-one-core). A heavy task that is never slowed takes up to 2.3 s for 1 s of CPU. A script with the same cgroups and no peer sampled where three heavy tasks ran, each a new process every second, beside a slowed one of 16 processes. The table has the part of the four cores that held a heavy task, in two runs of 12 s each. Both hosts were loaded.

| host | as it is | if a script moves one of two that share a core, every 100 ms |
| --- | --- | --- |
| 4 of 32 cores, Linux 7.3 | 66%, 55% | 74%, 64% |
| All 4 of an emulated machine, Linux 6.1 | 69%, 71% | 73%, 74% |

So moving them helps, and we did not build it. The only way to move a thread is to narrow its affinity for a moment. A child that is forked then keeps the narrow mask, and a program that sets its own can lose it. The script also knew where every heavy task was, which a peer does not know of its neighbours'.

**A quota was tried later, and left out.** Each task that does not come first was held to one core, in periods of 20 ms, so that the cores which it left would look idle. In two runs of the find's script on four quiet cores, taken in turn, the heavy lane got 81 and 67% with it, and 77 and 65% without. That is within the spread of the runs, and a borrower of many processes could no longer use idle cores.

**Tests.** In `SpeedTest`: `aTaskAtFullSpeedComesBeforeTheSlowedOneOfAnotherPeer` and `peersThatShareCoresLeaveEachOthersGroupsAloneAndNoneBehind`. What is open is a matter of Linux's balancer, so it is a row of `SpeedBenchmark`, which shows how much longer than its CPU time a task at full speed takes beside a borrower.
