# Isolating tasks at 2,000 a second

## Problem

A task must not reach the peer's secrets or other teams, and must leave no process behind, under a
root peer or an unprivileged one, with no C of our own. The target is 2,000 `/bin/true` a second on
16 cores, which is 8 ms of CPU a task for everything. A bare `ProcessBuilder` spawn already takes 1.4 ms.

## Options measured

The prototype is `journal/SpawnDesigns.java` in commit 678ea1a. It ran as root on 16 cores of a
shared 32-core VM, 3 s a run. Each isolated design makes PID, mount and IPC namespaces, covers one
folder, drops to `nobody` and starts the command from a shell.

| design | one at a time, median | 32 at a time |
| --- | --- | --- |
| No isolation: `ProcessBuilder` | 1.4 ms | 3,577/s |
| New namespaces for each task, with `unshare`, `mount` and `setpriv` | 9.9-11.0 ms | 1,273-1,442/s |
| New namespaces for each task, with bubblewrap 0.11.1 | 7.2 ms | 879/s |
| **A cell: namespaces kept, whose first process starts each task** | **2.5-2.8 ms** | **5,265-5,720/s** |

Ranges are two runs. In the first, `mount --all` silently skipped `/proc` as mounted already; the
product names the source `allot` for that reason. Bubblewrap was quicker alone and slower in
parallel; that was not profiled. The cell beat even no isolation in parallel, with no spawn from the
JVM on a task's path.

## Options only reasoned about

- **Namespaces and Landlock on a Java thread, through the foreign function API.** A process with
  threads cannot enter a user namespace, so an unprivileged peer would need a second JVM or a second design.
- **Landlock alone.** It cannot kill a task's strays, and it allows paths rather than denying them,
  so "everything but the key" is awkward. It would serve hosts that forbid user namespaces, which
  today must opt out.
- **An account for each lane.** It would make teams' files private, but needs root and accounts that exist.
- **The cgroup freezer.** An unprivileged peer often has no cgroup. SIGSTOP to the tree works everywhere.

## Decision

Cells, each bound to one lane. Sharing cells between lanes would never miss, but a task can leave
things in one: IPC objects, memory charged to its cgroup, limits set on its first process. One unused
cell stands by, so a new lane on a quiet peer waits no longer than a known one (median 4.7 against 5.0 ms).

The price is a peer that serves more lanes than it keeps idle cells (128 plus its slots). The runner
alone, 32 slots, 16 cores, lanes drawn at random:

| lanes | tasks a second |
| --- | --- |
| 1 | 4,927 as root, 5,444 unprivileged |
| 60 | 4,239 |
| 1,000, as first written (25c72f0) | 440 |
| 1,000, with 8 spawning threads and no process to remove an empty cell | 785 |

## Wrong guesses

- A cell is reused while its mounts still fit, and a replaced file loses its mount. Comparing inode
  numbers seemed enough. It was not: ext4 gave a wiped and recreated data folder its old inode, and a
  test read the secret. The plan now holds the birth time too.
- The development machine has cgroup v1 only, so the v2 code was run under QEMU on Linux 6.1, as
  root and with a delegated group. The limits held, but each new runner in one process moved it one
  group deeper.
- A process that outlives the peer removes its cells. `allot down` deleted the same folder at the
  same time, and failed on files that vanished under it.

## Through the whole peer

The runner alone does about 4,900 tasks a second, but four peers and their client on the same 16
cores did 1,900 to 2,350, on a machine saturated by other work (docs/tasks.md has the runs). In a
profile of one peer during a burst on a new pool, the JIT compiler took 44% of the JVM's CPU, and
creating each task's script and scratch folder 12%. Reusing those two files is the next thing to try.

A peer's first command costs about 100 ms, spread over the account look-up, class loading, reading
the machine's memory and the first cell. It sets the p99 of a new pool. Setting up at start would
hide it, at a cost to every peer that never runs a command, and was not built.
