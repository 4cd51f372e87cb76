# Holding a task at a memory ceiling

**Problem.** A lender starts in memory that a borrower might still grow into. The borrower must then wait at a ceiling, unharmed, and page cache must not count.
The design expected the kernel to do that. The first two rows were tried by script in an emulated machine with Linux 6.1.

| means | result |
| --- | --- |
| v1: the limit at the ceiling, with `oom_kill_disable` | Only a page fault waits. `dd` failed with "Bad address", and a write to `/dev/shm` with "Cannot allocate memory". |
| v2: `memory.high` alone | It brakes, and does not stop. After 1, 10 and 30 s a task was 5, 13 and 33 MiB past 100, and 23, 47 and 69 past 1,000. |
| v1: an event at a threshold of usage | Only reasoned about. Usage includes the cache, so a task that replaces cache by its own memory crosses nothing. |
| **Look more often near the ceiling, and freeze past it** | Chosen for both versions, and it works with no cgroups too. In v2, `memory.high` is set 16 MiB higher as a brake. |

The next look comes when a task that fills 4 GB a second could have arrived, and after 5 ms at the earliest. `SpeedBenchmark` gave these overshoots, in eight tries each:

| | 1 process | 4 processes |
| --- | --- | --- |
| v1, Linux 7.3 | 1 to 7 MiB | 7 to 72 MiB |
| v2, emulated | 3 to 12 MiB | 13 to 21 MiB |

The price is the freezer's: some system calls return EINTR after it.

**Creep.** The worker never sets a ceiling below what a task holds. Read together with the first version, that would wake a waiting task at every review, for one more overshoot each time.
So a waiting task now goes on only when it is given at least 2 MiB.

**The limit on all tasks together** was `--task-memory`. There the kernel kills the largest task, whoever is at fault, so any overshoot could have killed a lender.
It is now a last resort: up to four times `--task-memory` as far as the host has that, plus a margin of 3% or 128 MiB.

A first version with only the margin failed on a crowded machine: eight growing tasks held 1,074 to 1,100 MiB of 1,024, and one was killed.

**While the peer is stopped or starved**, v2 has its brake. In v1 a small process beside the cell counts down from each look, and freezes the task if the next does not come before it could have used up the margin.
That is 100 ms or more. The pause counts as time held up by the peer.

**Not solved.** Nothing holds a ceiling within one long system call in v1, or during a stop on a host with no v2 at all. Several fast growers can also use up the margin before the countdown ends.
A task can then die for another's memory, and its reason says so.

## What a task holds

v1 shows kernel memory as one number, caches included, so a million failed look-ups read as 191 MiB held. It is now left out there. It still counts toward the limit.

Where v1 does not count swap, a task with a limit of 100 MiB filled 200 and succeeded. With `memory.swappiness` at 0 it is killed, so the peer sets that.

## Files left in memory

A file in a tmpfs stays charged to its dead cgroup, and so to the limit on all tasks. One lane's leftovers killed another's tasks. A private `/dev/shm` ends the usual case, but `/tmp` can be a tmpfs too.

| option | verdict |
| --- | --- |
| Delete them | Nothing tells which files they are, and some are left on purpose. |
| Shrink the peer's memory | The other lanes would pay. |
| **Keep the dead cgroup to measure them, and take them off the limits of the same lane's later tasks** | Chosen. They are added to the limit on all tasks. Only what the host cannot spare also shrinks the peer. |

That alone did not bound them, and a trial left 7.7 GB. There were two holes. A task kept 16 MiB, to be able to run `rm`, and so could always leave a little more. And a leftover counted only after a second, since the kernel frees a cell's private `/dev/shm` late, and a quick lane writes gigabytes in that time.

| option | verdict |
| --- | --- |
| A read-only `/tmp` for such a lane | It could not remove its files either. |
| A file size limit of 0 | It stops writing to disks too, with a misleading error. |
| **Fail its tasks at once, when it has left more than both their limit and one slot's memory** | Chosen. The reason names the cause, and a task that asks for more memory, and pays for it, can remove the files. |

A launch now waits out that second if the new leftovers are over a sixteenth of its limit. So a lane leaves at most what its running tasks may hold, plus that bound.
A peer that restarts forgets them, and less than 1 MiB in a cell that is destroyed is never counted.

`oom_kill` counts every kind of kill. To tell a task's own limit from a wider shortage, v2 has the count `oom`. v1 signals a group's shortage to all groups below it, so there the task's own signals are compared with its parent's.

## Edge cases of memory limits

These details held when the manual was shortened for 0.9.0.

At the limit, all the task's processes are killed. With `--survive-oom` only the one that the kernel picks is, so a script sees 137 and can clean up. The task still fails. That needs cgroups.

Files that a lane's tasks leave in a tmpfs, such as `/tmp` on Debian 13, count toward the limits of its later tasks on that peer until they are removed. Once they exceed both a task's limit and a slot's memory, the task fails with 126.

Cgroup v1 cannot suspend a task within one system call. If a borrower takes more there than the peer has, the kernel kills it, and it runs again. The kernel picks another task only if that has a far larger process, by a third of all tasks' memory or more, or if the peer is stalled and that task is a borrower too.

Files left in a tmpfs count against their lane. After a restart, the peer finds the 1,024 largest of each task again by their owner and time, and counts each until it changes, which it sees within a second. Empty files count against no lane, nor do those of tasks that were running when their peer crashed. So give such a tmpfs bounds with `size` and `nr_inodes`.

In a pool of 40 peers or more, one in four keeps memory for lanes within their sure shares: the most that one of their tasks has lately asked of it, up to a quarter. Other tasks may still fill its free slots, but do not start beyond those if they would need that memory.

A borrower that would grow into a lender's part is suspended until there is room. Under cgroup v1, a task that takes much memory in one call can outrun this, and the kernel then kills one. It runs again for free, unless it may run at most once.
