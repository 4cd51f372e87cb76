# Launching commands with no shell

**Problem.** In 0.3.0 a task passed through a shell or Perl, `setpriv`, `nice`, a generated script and sometimes `env`. Tests showed that each changed something:
`env` took a path with `=` for a variable and printed a password, bash refused `UID=1000`, `mount --all` skipped a mount in silence, and the script was readable by every account.
It also took at least three execs and two new files for each command. The floor is one `posix_spawn`: 0.82 to 0.89 ms of CPU and 17,000 a second on 16 cores.
A PID namespace for each command costs nothing more, but one with its own mounts and `/proc` costs 1.9 to 2.0 ms. So [cells](task-isolation.md) stay.

## Who makes the calls between fork and exec

Only the last was built. The others fell to reasoning.

| who | verdict |
| --- | --- |
| A thread of the peer for each cell, which confines itself and calls `posix_spawn` | Most of the state is per thread, but not all. A process with threads cannot make a user namespace. Under Landlock the thread is in the task's domain, so the task can kill the peer through it. In cgroup v2 only `clone3` starts a child in another group, and glibc offers that from 2.39. Each spawn also copies the peer's table of sockets. |
| The same in a helper JVM | It can be started inside a user namespace, and its death is not the peer's. Landlock and cgroup v2 fail as above, and every peer pays for a second JVM. |
| Java code in a `vfork` child | The child borrows a JVM thread, and an exec or a kill leaves that thread's state half changed. |
| A chain of `makecontext` calls to `syscall` | All in the C library, but it cannot branch. A failed `setuid` would be followed by the exec. |
| A helper in C | A second language, and a compiler for each processor in the build. |
| **A proxy process that makes the calls which Java lists** | Built. |

The proxy is one loop of 24 instructions (20 on ARM64): load a call's arguments, make it, store the result, and go to one of three addresses by that result. Java wraps it in an ELF file in memory.
Every decision, flag and structure is in Java, and even the proxy's wait for the next list is a list. The price is two short listings of machine code, made with `as` and `objdump`, and a host must allow programs in memory.

The peer spawns one proxy, once. That forks a zygote, which forks each cell's first process straight into its namespaces. A command is then one message, one `clone` that shares the proxy's few pages, one exec and one reply.
No process of a task ever shares the peer's memory, so the kernel's choice of a victim for memory cannot reach the peer.

## Figures

At `6ebd48b`, on 16 cores of a machine whose load average was 25 to 55. Only ratios within a row of runs mean much.

| `/bin/true` | a second | CPU of the peer for each | one at a time, start to end |
| --- | --- | --- | --- |
| `posix_spawn` in C, in the same minute | 10,019 | | |
| `LaunchBenchmark`, namespaces | 5,378, 6,971, 7,228 | 0.84, 0.43, 0.39 ms | median 1.7 ms, p99 3.7 |
| `LaunchBenchmark`, Landlock | 3,983, 6,678, 6,639 | 1.31, 0.52, 0.44 ms | median 2.0 ms, p99 3.9 |

Landlock ran at 40% of the rate of namespaces before. Its rules are now kept until a folder on the way to a secret changes. Of the peer's part, two thirds is in the kernel, and no call stands out:
waiting is 16%, reading the cgroups' counters 7%. Each launch also checks every hidden path on the host, 34 in these runs.

0.3.0 spared brief tasks from nice 19, as lowering them had cost a third of the rate ([busy cores](busy-cores.md)). To see whether it still does, `allot bench-commands` ran at `cbb9a13` on 4 peers of 16 slots, in turn with the peers at nice 19 too.
Warm, it gave 5,328 and 2,595 a second with tasks below the peers, and 4,827 and 4,527 with them level. That shows nothing through the noise, and the rule was a mechanism of its own, so it is gone. [A quiet machine](brief-commands.md) showed no cost either.

## Smaller decisions

- **Signals go to processes by number.** A cell's first process could signal all at once, with only its namespace or domain between that and the host. Walking `/proc` under the freezer is as sure, and each killed process is reaped with its CPU time.
- **The janitor is a JVM that starts only if the peer is killed.** Until then it is a proxy that waits. systemd kills it with the peer, and in cgroup v1 a frozen task then cannot die, so the next start on the same folder thaws and removes what is left.
- **Lanes' identities are numbers with no account.** The earlier objection stands: their files are closed to the people who sent the tasks. Keeping teams apart by default won, and the manual gives three ways to open them. Each cell has a copy of `/etc/passwd` with one more line, as `whoami` and `ssh` fail without it.
- **Scratch space is watched.** A tmpfs is memory, project quotas need a prepared disk, a loop device needs root, and `RLIMIT_FSIZE` would bind files on shared storage too. A fixed part of the disk for each slot would fail large tasks that run today, so by default a task fails only when the disk runs low.
- **A cell whose task left over 1 MiB of shared memory is not used again**, as that would count against the next task.

## Wrong guesses

- Sharing memory with the child seemed harmless, as the proxy has no secrets. But the child opens the task's output files, and `/proc/self/mem` would have given the task its privileged parent. The child is now not dumpable while it opens them, and closes the cgroups' descriptors first.
- The first scratch rule failed the largest task whenever the disk was low. When something else fills the disk, the largest may hold 5 MiB. A task must now also hold a real part of what was free when it began.
- That rule also went by the most room seen in the last 10 s, as a disk is slow to count a wiped folder as free. On a new peer that was from before the store took its reserve, and the first task to fail did so 7 s late. Its floor also lay
  below the store's margin, so other teams were refused meanwhile. The black-box scenario `greedy-tasks` found both.
- A command that failed while the disk was full was first reported as the peer's fault. `failing-peer` then caught one that exits with 3 on purpose being run twice and charged nothing. The cause cannot be known, so the result only mentions the disk.
- A JVM takes longer to start than a shell, so the janitor lost a race that it used to win: `allot bench` deleted a killed peer's folder while the janitor did. It now waits.

## Where it was run

The tests pass as root and as an ordinary user, with namespaces and with Landlock, on x86-64 with Linux 7.3 and cgroup v1, and under QEMU on ARM64 with Debian's Linux 6.12 and cgroup v2.
Landlock's also pass as root with fewer capabilities than Docker leaves. Not run: a real systemd, SELinux or AppArmor, Linux before 6.12, and a container with 65,536 user numbers.
