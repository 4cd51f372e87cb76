# Tasks within their limits failed for what others used

Ids: leads-8, K5 and tasks-10. Model testers of suspected bugs and of running commands found them.

**How it showed.** Twenty tasks each mapped 160 of their 192 MiB in one call, and 5 to 7 failed for good with 137. On a host with 2,048 processes, a task with 61 was killed as "over its limit of 512".

**Cause.** Under cgroup v1 nothing holds a ceiling within one system call, so the kernel killed at the limit of all tasks, and that counted as the victim's failure. Each slot was promised 512 processes
though the host had no room for that, and v1 counts a refused fork in the group that tried it, whichever limit refused it.

**Fix.** A task that dies within its own limit is `EVICTED`. It runs again after a growing pause, with no charge and no retry used, and its peer is not set aside. After 20 times it fails with the true reason, as it may be what no peer has room for.
`pids.peak` tells whose limit a fork met. A slot gets its part of the host's processes, and at least 64.

| other option | why not |
| --- | --- |
| Keep the sum of tasks' memory limits within the host | A lender could no longer start at once beside small borrowers. |
| Keep 512 processes for a slot, and evict the task that has the most | A task within its limit would lose days of work to a newcomer. |

**A bug of the first version** (recheck-tasks-6, from a model tester of the fixes): a task of all the slots had the same limit as all tasks together. Beside one neighbour it met the shared limit first, so its leak got it evicted again and again. No task now gets over seven eighths of that limit.

**Cost.** Where the host allows under 683 processes for each slot, the default limit is lower than in 0.5.0. `--slot-processes` raises it.

**Left.** The kill itself remains under v1, and a task that runs at most once fails by it. Before Linux 6.1 there is no `pids.peak`, so a task that finds the peer out of processes is still blamed.

A second try looked for anything that stops a long system call. On Linux 7.3, a call that had taken 104 of 2,000 MiB took all the rest under a CPU quota of 1%, under the freezer of v1, and under that of v2. A hard limit a little above each ceiling would spare the other tasks, but would kill borrowers that now only wait, even when the host has room.

**A third try chose the victim instead.** The kernel killed the largest process, which was often a lender that had done nothing. In a test, a lender with 130 of the 224 MiB died because a borrower with a ceiling of 24 mapped 900. `KillOrder` now raises `oom_score_adj` from 250 to 650 when a task gets a ceiling, and to 1,000 once it is seen past it. The first step needs no quick peer, and the second tells the culprit from other borrowers. The lender now lives. Each point stands for a thousandth of all tasks' memory, so a lender's process must be 40% of that larger than the borrower's to be chosen, or 75% once the peer has looked. The usual score was 500. It cannot be 0, as tasks must die before the peer when the host runs out.

We also weighed not lending memory under v1, which would remove the kind. A lender could then not start beside borrowers whose limits fill the peer, which is the usual case. That was only reasoned about.

The kill of the task that passed its ceiling is now a stated limit, by the second try. Its expected failure is gone, and `aTaskThatPassesItsCeilingInOneCallGetsNoOtherTaskKilled` holds what is promised.

**Tests.** `EvictionStoriesTest`, `CapacityTest`, and in `LimitsTest`, `aTaskThatDiesWithinItsLimitIsEvictedAndNotFailed` and `aTaskThatFindsThePeerOutOfProcessesIsNotBlamed`.

**The tester's script** for tasks-10 has three tasks hold 500 processes each, which is now over their limit of 192. Its first adaptation, with seven tasks of 185, passes on 0.5.0 too. The present one adds the original load, with the defaults and with `--slot-processes 512`. It shows the bug on 0.5.0. At `ad3b658a` it held three times of three, and so did its control once.

With 512 it at first missed the original's demand of success within 60 s. The small task was evicted 8 times in that minute, though the host had room for it, as all tasks were stopped at the three quarters that the slots divide. That limit is now a last resort, as for memory. It leaves the peer 384 processes and 4 for each slot, or an eighth of the host's if that is more, and never over a quarter. `HostChangesTest.noTaskIsEvictedWhileTheHostHasRoomForItsProcesses` shows it. An operator can still promise more than the host has, and a task then waits its turn by eviction.
