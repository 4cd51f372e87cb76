# Tasks run under a lease

**The problem.** A peer that lost touch froze its tasks after 9 s, and the pool removed it after 15 s. But only a running peer could do that. Under SIGSTOP, or with a hung protocol thread, its tasks ran on beside their next attempts. On real peers of 0.8.0, a task that appended ten lines a second wrote 137 lines after its next attempt had begun.

**The design.** At each review, the worker renews a lease to 750 ms beyond the moment at which it would be out of touch. So a worker that runs always freezes its tasks first, and the lease only acts for one that does not. The lease is a `timerfd` that the peer shares with its janitor. Nobody reads it, so it is readable exactly while the lease has lapsed. The janitor then freezes the cgroup above all cells, and thaws it when the timer has been set again. A cell's own freezer is separate, so a renewal never thaws what the worker has frozen. A worker that finds its lease lapsed pauses every run before it renews, and `RunClock` stands still from the lease's end, so that a lapse is free and no part of a time limit.

| Option | Verdict |
| --- | --- |
| Arm each cell's `DeadMansSwitch` from its supervising thread | The trial gave 0 stale lines, with the last at 8.8 s. But that thread runs on when the protocol hangs, it thaws at once on waking, and each cell needs another process. |
| Send the janitor a message for each renewal | Not built. A write can block the protocol thread, and a message that waits in the socket lengthens the lease. |
| The janitor freezes, and the peer thaws | Not built. A janitor that is slow between its timer and its write freezes after the thaw. |
| A shared timer, with the janitor doing both | Chosen. A renewal is one system call, and a successor needs only the descriptor. |

**With no freezer** the janitor kills, as its list of calls cannot walk a tree of processes. Killing at the lease's end would have made a cut of 10 s cost every task, where SIGSTOP by the running peer costs nothing. So there each call of the worker, even for a lease of 0, puts the kill off for 3 s. The zygote now dies with the janitor, since cells must not run with nobody to hold their lease.

**Measured, once each,** on real peers with the same appending task.

| Build and host, with SIGSTOP for 25 s | Its last line | The next attempt began | Stale lines |
| --- | --- | --- | --- |
| 0.8.0 | 24.9 s | 15.6 s | 93 |
| The lease, with the freezer of v2 | 8.6 s | 16.0 s | 0 |
| With only the freezer of v1 | 8.9 s | 15.8 s | 0 |
| With read-only cgroups | 11.9 s | 17.2 s | 0 |

With SIGSTOP for 12 s, it stood still for 4.4 s and went on. It was charged 30.3 s for 30 s of work, and met a limit of 33 s. The first form of this script held on 0.8.0 too, as its task ended before the next attempt began.

In the simulator, commands stand still at the lease's end, and `RunCheck` fails any start while another attempt of the task can act. Sleeps have no effects, and need no lease.
