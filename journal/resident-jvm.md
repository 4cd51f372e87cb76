# A resident JVM for short commands

**The problem.** Over HTTPS, `sbatch`, `squeue` and `allot submit` took 300 to 400 ms, where Slurm's take 7. [Earlier work](command-start-up.md) showed that a new JVM spends three bare JVMs' time before our code runs. The target was 25 ms, with each command acting exactly as in a new JVM.

## The design

The launcher stays the command's process. It sends its arguments, and the variables that `env` prints, to a JVM that is already running. That JVM parses them, and either declines or asks to begin. Only after the launcher's answer may the command read, write or call a pool. Before that answer, any failure starts a new JVM. After it, none does, so nothing is submitted twice.

Each part of the caller's world is right by one of five means:

| Part | Means |
| --- | --- |
| Account, groups, capabilities, namespaces, root, cgroup, limits, cores, priority, time zone, build | They must equal the resident's own. A user has at most four residents. |
| Working folder, umask | The command's thread has its own, by `unshare(CLONE_FS)`. So the kernel resolves relative paths, and errors name them as typed. |
| Standard streams | The launcher reads and writes them on request. The resident never has them, so it cannot hold a pipe open, and offsets, terminals and job control are the caller's. |
| Variables, signals, exit hooks, absolute paths, the end of the process | `CallingProcess`. Every request to a pool first asks whether its caller is gone. `SharedJvmTest` finds code that asks the JVM in its place. |
| `/dev/stdin`, `/dev/fd/63`, devices, named pipes, links to those | Declined. Every word is tried as a path, so no option can be forgotten. |

What still differs: a command that is stopped by Ctrl-Z goes on until its next output, `ionice` and the kernel's keyring are those of the caller that started the resident, SIGQUIT prints no threads, a failed read of the input does not name its cause, and the commands share one heap of 2 GB and one limit on open files.

## Options that were only reasoned about

- **One command at a time, with the JVM taking over the caller's descriptors and folder.** It needs no guard, but one `squeue | less` would hold up all others, and the JDK keeps its own copy of the folder.
- **Passing each path through an object.** No test could find a relative path that was missed. The price of `unshare` is that Docker's filter refuses it. Commands under such a filter get no resident anyway, as nothing shows whether two processes have the same one.
- **A native client.** It would save about 9 ms. The build has no C compiler, and the launcher's machine code has no stack, so it could not start a new JVM with its own arguments when no resident answers.
- **Opening the caller's streams through `/proc`,** as the prototype did for its reply. That gives a file a second offset, and fails for sockets and for pipes of another account.
- **A port on loopback,** which bash can dial. Other accounts can dial it too.

## Where the time goes

These are medians of 200 calls, in each of three runs on 16 quiet cores of an AMD EPYC VM. The pool was new, with four peers and a fifth that served HTTPS. Starting `/bin/true` took 1.0 to 1.3 ms there.

| ms | New JVM | Resident | Least possible |
| --- | --- | --- | --- |
| `allot submit` | 334 to 388 | 21 to 22 | About 4: a process and one commit |
| `squeue`, with no jobs | 418 to 449, in the later runs | 22 to 23 | About 3 |
| `allot slurm sbatch` | 365 to 410 | 26 to 30, then 24 to 27; p99 32 to 39 | About 7: a process and two commits |

| Part of `sbatch` | ms | How it was timed |
| --- | --- | --- |
| Starting bash | 1.6 to 1.9 | `bash -c :` |
| The launcher's script, with `readlink` and `ulimit` | about 5 | With `/bin/true` as Java, less the row above and that exec |
| Finding the resident, two pipes, `env`, parsing, and one line of output | about 7 | `sbatch --version`, less the rows above |
| The pool lists its lanes, and stores the job | 7 to 9 | The same two calls from Python |
| Building the request, TLS, and the JDK's check of a kept connection, which waits 1 ms | about 4 | The rest |

So half of the time is bash, and only a native client would come within twice the limit. The first two commands take as long as ever, and the first of each kind after them 40 to 120 ms. 1,000 `sbatch` calls, 16 at a time, took 5.7 to 6.7 s. The resident held 92 MB after a few commands, and 220 MB after 3,000.

Three later runs used the archive, on a machine where `/bin/true` took 1.5 ms. `squeue` took 21 to 23 ms, `submit` 23 to 25, and `sbatch` 27 to 28, with a p99 of 40 to 50. That `sbatch` sources the launcher. One that starts a second bash, timed in turn with it, took 30 to 32. `benchmark.py` makes only 51 calls of each, while the resident and the pool still compile, and gave medians of 37 to 46 ms.

A checkout's `./allot` adds about 25 ms, as it checks 2,000 sources for changes. So the benchmark calls the build's own launcher.

## What went wrong

Bash caused most of the bugs. They showed in tests that run a command both ways, or in a loop of signals at random times.

- Its `printf` writes each line apart, so `squeue | grep -q` could fail under `pipefail`. This one was foreseen: anything but one plain line goes through `dd`.
- `read -t` can run out in the middle of a line. The launcher then kept half of the resident's mark, and both waited for ever.
- A trap that runs inside `IFS= read` sees that `IFS`, so `"$*"` made `signal15` of two words.
- A trap is held back if its signal comes just before a read or a `wait`. So every read has a time limit. A signal that comes within microseconds before a `printf` to a full pipe still waits for the reader, or for a second signal.
- `wait` for a process substitution gave -1 twice in 1,800 calls under load, and `squeue` then exited with 1 after printing everything. The launcher now reads `dd`'s report.
- `BufferedOutputStream` repeats a write that failed, which gave `squeue >/dev/full` a message that it does not have in a new JVM.
- An `sbatch` that was stopped while it sent an array waited for ever for its next turn, since its JVM used to end. In a resident that kept a thread and a folder, so the wait now yields to an interrupt. This was found by reading.

## What a tester found

A model that had not written the code tried it on a pool over HTTPS. Each mend has a test that failed before it.

| Trial | What happened | Mend |
| --- | --- | --- |
| The `dd` of uutils 0.0.17, and `squeue >>log` | It emptied the file. | No resident starts unless `dd` is GNU's. Later uutils were not at hand, and BusyBox's passed. A check of behaviour could not show that a `dd` never cuts off what another process appends. |
| The account reaches its limit of processes for one call | The thread that reads calls died. Every later command waited 10 s, and the resident never counted as idle. | That call alone is dropped. |
| SIGSTOP to the resident during a command | The command hung in silence and ignored SIGTERM, so `timeout` did not end it. | The launcher says so, and a signal ends it. |
| SIGKILL to the resident while `sbatch` waits for input | The launcher did not notice. After a signal it left a `dd` that ignored signals and held all three streams. | The launcher watches the resident, and ends its own `dd`. |
| SIGTERM to `submit --array` or `--each-line` | `ExitGuard` waited for the JVM's end, and kept a thread, the caller's folder and its files. | It waits until the caller is gone. |
| `nice` or `chrt --idle` on the commands that start it | All later commands ran at that priority. | Priority and `oom_score_adj` must equal the resident's. |

These held: bash 4.4 and 5.0, exported shell options, a second account, a CA or token that changed between calls, a new `commands.jar` under a waiting `sbatch -W`, and Ctrl-C and Ctrl-Z on a terminal. In 45 s, six loops made 1,156 `sbatch` calls and signalled half of them, while the resident was killed or stopped every few seconds. No job was stored twice or with another's folder, and each call that succeeded named its own job.

`.ci/check-slurm` once failed with "pid is not a child of this shell". Bash forgets a finished job's exit code when a later child gets the same process id, which a small PID namespace reproduced, and a busy machine uses up its 32,768 ids within the check. The check now counts the names that passed.

## Warming up

We expected to delete all the warm-up code. But `submit --wait`, `srun` and commands in tasks still start a JVM. These are medians of nine `submit --wait` calls over HTTPS, in turn, on four loaded cores:

| Left out | ms | Fate |
| --- | --- | --- |
| Nothing | 645 | |
| Sockets | 642 | Deleted |
| Numbers | 643 | Deleted |
| JSON | 749 | Kept |
| TLS | 776 | Kept |
| All four | 953 | |

The early look-up of a local pool, and the thread that modelled options, were deleted without being timed.

## What a resident JVM does not run

These details held when the manual was shortened for 0.9.0.

A new JVM takes a third of a second to call a pool. So your second short command within five minutes leaves one running, and later ones take 20 to 40 ms. It holds about 100 MB, serves only your account and this build, and ends after five idle minutes. Each command still has its own folder, variables, token, streams and signals. If that JVM is killed, its commands say so and exit with 1, and are not repeated. If it is stopped, they say so and wait.

These commands start a JVM of their own:

- Those that pass on a task's output or files, such as `submit --wait`, `logs` and `srun`, and those that operate a pool.
- Those that name a device, a pipe or a path such as `/dev/fd/63`.
- Those in a task, in a sandbox such as Docker's, on a system without GNU's `dd`, or with Java's options or `LD_PRELOAD` set.
