# A task has ended when its processes have

**The problem.** In 0.6.0 a task ended with its main process. The others were killed, and the result did not tell. Model testers showed that `seq 2000000 > >(gzip > f)` left a cut archive, and that a script which began with `exec > >(tee log)` lost its last lines (public-1). Both succeeded.

Lists of commands were guarded by patterns that looked for an `&` with no `wait`. [Three mends](bugs/command-lists-lost-work.md) of those were each got round, last by `slow & quick & wait $!` and by a `wait` within quotes (promises-6). They could not see a script, or a helper with no `&` at all.

**Options.** Only the first and the last were built.

| Option | Outcome |
| --- | --- |
| More patterns | Text does not tell what a program leaves running. |
| Wait until the output pipes close, as `$(...)` does | It misses a helper that writes only to a file, and hangs on a daemon that keeps the pipe. |
| Wait for all processes, without end | A forgotten server holds its slots until the time limit, if there is one. |
| Kill at once, and fail the task | It is true, but `exec > >(tee log)` would fail by a race, though nothing is wrong with it. |
| **Wait for the grace period, then kill and fail** | Chosen. The cell's first process inherits every orphan, so it knows when none is left, in each mode of isolation. |

**What follows from it.**

| Case | Rule |
| --- | --- |
| Charge and time limit | Both run until the last process ends. On a real pool, `(sleep 2; echo late) &` was charged 2.1 s, and `sleep 50 &` under a limit of 2 s ended with 124. |
| The main process failed | Its helpers are waited for too, as they carry its error message. Its exit code stands. |
| A cancel, or a stopping peer | The leftovers get SIGTERM and the task counts as stopped, whatever its main process returned. |
| Slowed, suspended, or held up by a slow reader or a stopped peer | That time is not counted. Without the first, a borrower's helper that needed 0.2 s of CPU was killed after its second of grace. |
| Children that ended and were not awaited | They are no leftovers. The task fails only if a process really died of the kill. |
| A leftover's own exit code | It is ignored, as in a shell. |

The wait is in the launcher and not in the worker. The worker would need a message for the main process's end, and then could not tell a late reply from a late process.

**Cost.** A task with no leftovers makes no further system call, as the reply that tells of its end already says that the cell is empty. `LaunchBenchmark NAMESPACES 3 2000` ran `/bin/true` on three cores of a 32-core VM at a load of about 80, three times with each version in turn. The difference is within the noise.

| | Starts a second | Peer's CPU for each, ms | Median from start to end, ms |
| --- | --- | --- | --- |
| Before | 1,013, 1,178, 1,110 | 0.88, 0.98, 0.99 | 2.64, 2.44, 2.30 |
| After | 1,203, 1,111, 1,076 | 1.01, 0.96, 0.92 | 2.57, 2.19, 1.80 |

A task that leaves a daemon, such as `ssh-agent` or Gradle's, now holds its slots for 10 s more and fails, until it is given `--kill-leftovers`. One test of the launcher and the black-box checker's tasks had relied on the silent kill, and now ask for it.

**What stayed.** The five patterns and three methods that looked for background work are gone. A listed command that ends in `&` still gets a `wait` added, since that work is the whole task: it needs no limit, and its exit code counts. `BashParser` stays, as it says where a command ends and whether it only changes its own shell.

**Tests.** 13 of the 17 cases of `TaskEndTest` failed before the change. `SpeedTest.aSlowedTasksLeftoversGetTheirWholeGraceOnTheCpu` covers slowing.

## Edge cases of leftovers and grace periods

These details held when the manual was shortened for 0.9.0.

Processes that outlive the main one are **leftovers**. They have the task's grace period to end, but at least 1 s. Any that are still there are then killed, and the task fails with a reason that names them. So a script must `wait` for longer work, and for any whose exit code matters. If leftovers are meant to die with the task, as a server or a build daemon is, give `--kill-leftovers`. They are then killed at once, and the task can still succeed.

A cancel, the time limit, an eviction or a stopping peer sends SIGTERM to all the task's processes, so that they can save their work. Any that are left after its **grace period** get SIGKILL. That is 10 s, unless `--grace` sets another of up to 5 minutes, but a stopping peer waits no longer than its own `--grace`. The task is charged meanwhile.

The grace period leaves out the time that a task loses by being slowed or suspended, but grows at most tenfold by that.
