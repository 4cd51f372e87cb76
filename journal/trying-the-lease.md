# Trying the lease, the witness and slowed time limits

A model that had not written them tried them on real peers, and compared them with 0.8.0. The machine was loaded, and each script ran once.

## Found and mended

| What happened | Where it is told |
| --- | --- |
| With no cgroups, tasks within their `--memory` were killed for starting a subprocess, and in Docker for forking. | [Memory limits without cgroups](memory-without-cgroups.md) |
| A kill that came just after a machine's signal made a success of a task that had exited with 0. It was found by reading, and shown by a test. | [A machine's end](machine-end.md) |
| Commands that died of a signal idled their slots for a second each, for free, and took other teams' shares. | The same |
| A slowed task in overtime kept lenders out for as long as its time limit. | [Time limits of slowed tasks](time-limits-of-slowed-tasks.md) |

## What held

| Trial | Result |
| --- | --- |
| All stable peers killed for 16 s, with the freezer of v2, of v1, and none | The worker's task went on as the same attempt. |
| The protocol thread alone stopped by `ptrace`, on the same three hosts | The task's last line came after 8.1, 8.7 and 11.9 s. Its next attempt began after 43 to 45 s, as a hung peer is given 40 s. |
| A worker under SIGSTOP for 25 s | The last line came after 8.3 s, and the next attempt after 16.1 s. |
| `kill $$`, `kill 0` with three signals, `timeout`, `allot signal` and a cancel | Each gave its result. |
| A machine's end under `--grace 0s`, with the peer first, or the tasks 5 ms ahead | All six tasks ran again. |
| Warm interpreters and images in a lapse of the lease | They stand still and go on. These are now tests. |
| `blackbox/run upgrade` from 0.8.0 | It passed. |
| The new tests, with each mechanism taken out | All failed, but for those that show what must not change. |

## What stays

- A task of 2 s that exits with 0 at its signal kept that result when the other signals came 0.1 or 0.5 s later. Closing that would delay every result by as long.
- A hundredth of each task's life idles its slot.
- With no freezer, a stall of 13 s kills tasks that 0.8.0 would have kept until the peer's removal.
- Ranks with steps of microseconds could not be measured, as they did not finish on the loaded cores even when not slowed.

## A test of Linux's balancer

`SpeedTest` had an expected failure in which a lender moved itself onto another's core, and Linux had to move it away. allot sets only weights there, and the test needed 16 cores so that the balancer would be slow enough. A quick move would have failed it by chance. It is now a row of `SpeedBenchmark`. The other ten tests compare tasks on one core, or read what allot wrote, and passed four times of four under load.
