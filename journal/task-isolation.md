# Isolating tasks at 2,000 a second

Cells are as decided here. [Launching commands](launching-commands.md) replaced the shell and Perl in them, and added the freezer and lanes' own identities.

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
  so "everything but the key" is awkward. It came back later, for hosts that forbid namespaces; see below.
- **An account for each lane.** It makes teams' files private, but needs root and accounts that exist, so it is the operator's
  choice (`--task-user LANE=NAME`). Made-up uids would need no set-up, but then nobody could read a task's files afterwards.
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
cores did 1,900 to 2,350, on a machine saturated by other work. In a
profile of one peer during a burst on a new pool, the JIT compiler took 44% of the JVM's CPU, and
creating each task's script and scratch folder 12%. Reusing those two files is the next thing to try.

A peer's first command costs about 100 ms, spread over the account look-up, class loading, reading
the machine's memory and the first cell. It sets the p99 of a new pool. Setting up at start would
hide it, at a cost to every peer that never runs a command, and was not built.

## Hosts that forbid namespaces

Docker's defaults and Ubuntu 24.04 forbid them, and those are where most people first try a tool. `allot up` used to turn isolation
off there and print a warning, so a task could read the pool key. Refusing is safe, but then nothing works. Landlock needs no privilege,
and since Linux 6.12 it confines signals too. Someone has to make its system calls between fork and exec:

| who | verdict |
| --- | --- |
| A Java thread that restricts itself and then spawns | Only reasoned about. The JDK starts its process reaper from the spawning thread, so a thread of the peer would be inside the task's domain, and a signal to it would kill the peer. Strays could be found only by signalling every process. |
| `setpriv` | The util-linux of Debian 12 has no Landlock options. |
| **Perl as the cell's first process** | Built. It is in every Debian and Ubuntu image, stays outside the domain, and as a subreaper gets the task's orphans as its own children. |

`allot bench-commands`, 3 peers of 4 slots on 6 busy, shared cores, warm, one run each. A seccomp filter that refuses `unshare` stood in for such a host.

| isolation | tasks a second | start wait, median and p99 |
| --- | --- | --- |
| Namespaces, ordinary user | 1,437 | 8.8 and 20.9 ms |
| Landlock, ordinary user | 533 | 16.8 and 26.6 ms |
| Landlock, root | 608 | 16.4 and 27.4 ms |

Landlock can only allow, so each task lists the folders on the way to every secret and allows their other entries. In these runs one of them
was a crowded `/tmp`. It also does not see `prlimit`, with which a task could kill any process of its account; a seccomp filter of nine instructions closes that.

## Edge cases of hidden paths and of Landlock

These details held when the manual was shortened for 0.9.0.

Each task runs in a **cell**, which is a set of PID, mount and IPC namespaces and cgroups. A cell holds one task at a time, and is reused only by the same lane. `ps` shows its helper processes as `allot-launcher`. A peer keeps up to 128 idle cells beyond its slots, so short tasks from more lanes than that start more slowly.

Without cgroups, as is usual for `allot up` as an ordinary user, the peer logs a warning. Tasks then share the CPU by their threads, borrowers run to their end at full speed, and there is no default limit of memory. Processes and `--memory` are checked ten times a second, so a task can pass them briefly.

Tasks are suspended by the freezer of cgroup v2, which most hosts with v1 also have, at `/sys/fs/cgroup/unified`. Without it the peer uses SIGSTOP, and the freezer of v1 for a task that keeps waking itself. Guarantees says what is lost with neither.

On a host whose mounts are private, as without systemd, a task does not see mounts that are made after it began.

A peer starts only if it can keep each hidden path hidden, even when a file there is replaced. So with namespaces, a path must be one of these:

- a folder, or anything inside a hidden folder, whether or not that exists yet;
- a file that is closed to tasks by its mode, or by that of a folder above it. Root's file with mode 600 always is. On a root peer with no `--task-user` or `--allow-account`, so is anyone's file with mode 600 or 640;
- a file in a small folder of root's. That folder may have up to 256 entries below it, it and its folders must be root's, readable by all and writable by no task, and it must not be `/` or directly in it. A secret that Kubernetes mounts is such a file. If the path is a link, the link's folder must be like that too. A running task sees such a folder with the entries that it had when the task began.

A hidden path may be a symbolic link that is pointed elsewhere, and its earlier targets stay hidden too. After the peer's start, a link is followed only if root, the peer or its target's owner made it.

Peers that share a host and an account hide each other's secrets too, which they list as links in `/var/tmp/allot-UID`. To use a hidden path for something else, delete its link. An ordinary user's `allot up` or `allot peer` writes to its folder only once no running task of that account can read it.

- A secret is hidden only once it is in its place. Tasks can read it under any other name whose mode allows that, and for a fraction of a second after it is moved over a hidden folder, or over a file that only its mode guarded. So write new secrets inside a hidden folder, or with mode 600.
- It lets a peer choose where a task's pids begin, but not keep them in a range. A task that starts thousands of processes can get a pid that another task has. About a hundred are enough on a host before Linux 6.14 whose `pid_max` is 32,768.
- With cgroup v2 since Linux 6.11, only the kernel's log tells whose fork was refused. If a peer may not read that, as in most containers, the task goes on with the error and keeps its own exit code.
- It cannot create files directly in a folder that leads to a hidden path. With `allot up` as an ordinary user, it can write in `~/work` but not in `~`. Nor can it read what is added or replaced directly in such a folder after it began. If it fails for that, its `reason` names the file.
- Nothing more can be hidden from it once it runs. So an ordinary user cannot start a pool or peer in a new folder until the tasks that could read it have ended. A hidden link's new target must be guarded by its mode, or lie beside the old one.
- `/dev/shm` is the host's, and a logout empties that account's part of it unless logind has `RemoveIPC=no`.
- It cannot connect to abstract sockets outside itself.
- A command of `allot exec` is outside it in that sense, and so cannot signal or trace it. Use `allot signal`.
- If the peer is killed, some of the task's processes live for about another second.
- Its scratch folder is under `/var/tmp`. Without `CAP_SYS_PTRACE`, the peer does not count deleted files that are still open there.
- Unless it has a lane's own identity, it cannot run 32-bit programs or use `prlimit --pid`.
