# Short turns under overload

**The problem.** Beside ten times the capacity, a small lane's p99 was 1 to 3 s, where we want 250 ms. [Bulk work](bulk-work.md) had shortened it only at the cost of shares.

## Where a start waited

A working copy logged each task of the small lane at seven points, and `blackbox/surge overload` ran three peers on three cores of a crowded VM. These are medians and p99s in ms, of one run each.

| Until | Before | As committed |
| --- | --- | --- |
| The request is parsed | 3; 98 | 2; 35 |
| The gateway's loop has it | 12; 115 | 3; 48 |
| The owner has it | 36; 315 | 9; 84 |
| It is granted | 22; 328 | 2; 43 |
| **It is committed** | **264; 881** | 62; 293 |
| Its worker has it | 47; 203 | 5; 60 |
| In all | 440; 1,060 | 96; 386 |
| The turn that a message meets, mean | 77 | 23 |
| Results a second | 6,000 | 8,000 |

The door and the disk were not the queue. A start takes about seven turns of some peer's loop, four of them in its commit, and a turn is as long as the claims in transit make it.
3,000 slots, and the offers ahead of them, kept about 3,900 claims going round where 80 tasks ran at a time. By Little's law, their round takes half a second whatever is served first.
The protocol thread also had only 30% of a core, as the optimising compiler still took 35 to 45% a minute into the run.
