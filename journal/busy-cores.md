# A peer among tasks that compute

**Problem.** A full pool's tasks burn every core, and the start wait had only been measured with tasks that sleep. `BusyBenchmark` keeps
one checked `awk` loop on each core, while another lane sends `date` every 20 ms. The pool has slots to spare, so the wait is all for the CPU.

By `/proc/PID/task/*/schedstat`, three peers' protocol threads ran 7.9 s and waited 16.7 s for a core, and their sync threads ran 1.7 s and
waited 12.0 s. With no loops they waited 0.7 and 0.4 s.

**Why nice had failed** ([before](cold-peers.md#tasks-that-use-their-cores)). Each cell is a session, and outside a CPU cgroup Linux makes each session an
autogroup. So each task weighed as much as a whole peer, and its nice level ranked it only against itself.

## Options

The prototype is `journal/priority-designs.sh` in commit 91e28ad. It ran on Linux 6.18 with cgroup v1: 3 peers on 6 cores, 500 samples, three runs,
four pools at once on one disk. *Shared* has a loop on every core. *Pinned* gives each peer two cores and two slots, and leaves one slot of the pool free.
Times are in ms; a median is the middle run's.

| design | shared: median | p99 | pinned: median | p99 |
| --- | --- | --- | --- | --- |
| No loops | 12.3 | 22, 20, 21 | 11.9 | 23, 19, 21 |
| As it was | 22.9 | 50, 46, 51 | 19.7 | 76, 32, 37 |
| Tasks at nice 19 | 21.7 | 194, 67, 86 | 19.3 | 41, 31, 40 |
| Tasks in the idle class | 21.3 | 88, 63, 43 | 18.6 | 43, 38, 41 |
| The cell's autogroup at nice 19 | 15.6 | 50, 31, 33 | 15.2 | 86, 67, 42 |
| The same, and the idle class | 17.6 | 47, 46, 44 | 16.4 | 53, 29, 54 |
| Slices of 100 ms for tasks | 19.3 | 90, 103, 106 | 18.9 | 36, 36, 36 |
| Slices of 0.3 ms for the peer | 18.4 | 51, 45, 38 | 17.5 | 31, 55, 32 |
| The peer and its autogroup at nice -20 | 15.3 | 173, 54, 52 | 14.0 | 54, 56, 57 |
| The same, and short slices | 14.5 | 188, 96, 86 | 15.2 | 49, 69, 34 |
| The peer in a real-time class | 12.4 | 30, 34, 26 | 12.4 | 26, 22, 83 |
| A cgroup for each peer's tasks | 18.4 | 39, 35, 31 | 16.9 | 33, 34, 33 |
| The same, with the least weight | 17.8 | 32, 33, 30 | 14.2 | 65, 34, 34 |
| The same, with `cpu.idle` | 12.2 | 29, 35, 25 | 12.3 | 32, 51, 32 |
| A cgroup for each peer, with its tasks in the idle class | 16.9 | 35, 32, 31 | 12.1 | 39, 40, 23 |
| One cgroup for the host's peers, with a `cpu.idle` child for tasks | 14.2 | 26, 32, 25 | 12.2 | 29, 38, 26 |
| One cgroup for the host's peers, tasks in the idle class | 13.9 | 32, 24, 24 | 11.8 | 39, 24, 22 |
| **One cgroup for the host's peers, tasks at nice 19** | 12.9 | 26, 27, 24 | 12.7 | 36, 30, 45 |

The last three are equal within the noise. I took nice because a systemd unit or a container is such a group already, so there the peer writes nothing.
The idle class would lower a task's disk priority too. A task group beside the peer's, with `cpu.idle` or the least weight, lets any
other program starve the tasks, and a real-time peer could starve the host. `SCHED_BATCH` was not measured.

## The first version cost a third of the rate

Commit a0e991f ran every task through `nice`. Here 4 peers of 16 slots had 14 cores and 14 loops, old (91e28ad) and new in turn:

| peer | busy p99, old | new | `/bin/true` a second, old | new |
| --- | --- | --- | --- | --- |
| Root, namespaces | 38, 42, 45 | 25, 26, 30 | 1,824, 1,810, 1,850 | 1,165, 1,216, 1,022 |
| Root, Landlock | 49, 60, 52 | 29, 29, 25 | 1,322, 1,369, 1,294 | 1,073, 1,094, 1,510 |
| Ordinary user, in a CPU cgroup | 27, 28, 31 | 20, 26, 28 | 1,888, 1,830, 1,707 | 1,183, 1,240, 1,054 |
| Root, the whole cell at nice 19 | | 27, 26, 30 | | 1,428, 1,401, 1,161 |
| Root, the idle class | | 27, 25, 25 | | 1,132, 1,225, 1,131 |
| Ordinary user, no cgroup; new has the autogroup at nice 10 | 46, 44, 40 | 25, 25, 27 | 1,672, 1,461, 1,624 | 1,336, 1,497, 1,131 |

The last three rows patched a running pool's script, and have no commit. The loops did 161 to 183 million steps a second before, and 157 to 184 after.

I expected to lose only the 0.8 ms that one more program takes. But lowering the whole cell runs no more programs, and lost too. In two pairs on 2 cores, peers with lowered
tasks used 36 and 40% more CPU. I believe that a peer which never waits forms smaller batches, but did not count them. Seventeen other commits also lie between the two builds.

So from 1a1c3fe until [the new launcher](launching-commands.md), a cell whose last eight tasks were brief lowered nothing, unless a task then ran for 250 ms. On a crowded machine with Linux 7.3:

| | old | 1a1c3fe |
| --- | --- | --- |
| 3 peers and 3 loops on 3 cores, in turn: median wait | 31, 31, 28 | 17, 18, 19 |
| The same: p99 | 70, 59, 61 | 33, 35, 35 |
| The same: million steps a second | 42, 38, 44 | 39, 39, 34 |
| Side by side on 2 cores each: a first burst, a second | 79, 149, 115 | 108, 127, 139 |
| The same: the next burst | 68, 222, 205 | 71, 212, 213 |

The first pair of bursts stalled on something else, with both pools' cores mostly idle. On 16 cores, in turn with 0.2.0, `112b453` still lost 14% of a first burst's rate and 7% of the next ([figures](measurements-0.4.0.md#real-commands)).
Each new cell lowers its first eight tasks, which may be the difference; we did not find the rest. We pay that, as a full pool's tasks compute.
With six loops on three cores, three cancelled loops were gone after 81, 62 and 30 ms.

## Not built

- **An ordinary user's peer with no CPU cgroup** is as it was. Lowering the autogroup helps, as above. But a task can undo it, other programs get ahead of
  the tasks too, and Linux takes only ten such changes a second from the whole machine. Its one run with Landlock had a p99 of 1.2 s, which I did not explain.
- **Dropping the account inside the cell's first process.** `setpriv` takes 1.9 of a launch's 3.7 ms, 0.5 of them to look up numbers as names.
  A Perl loop that made the calls itself, nice included, took 2.6 ms in one run.
