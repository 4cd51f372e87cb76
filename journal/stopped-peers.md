# Tasks of a peer that stops or dies

## When did it end?

**Problem.** `sleep 2` with a limit of 5 s failed, and was charged 8 to 10 s, if its peer was stopped for 7 s. The peer's own clock said when it *looked*.

The cell's first process is not stopped with the JVM, and now reads the clock before the fork and after the wait. Only the difference is used, since a library such as libfaketime can shift the peer's clock and not the cell's.

| the stop comes | what is done |
| --- | --- |
| Before the command ends | The exit says how long ago that was. A kill that comes too late leaves the command's own code. |
| Before it starts | That time is reported as held up, and is neither charged nor counted toward the limit. |
| While it fills its output pipe | The stop counts as held up from the moment when the pipe filled. |
| Across its time limit | The worker asks for fresh figures before it kills, and the answer waits for any unread news of the end. |

On a pool of three with two peers stopped for 7 s, four such sleeps succeeded and were charged 2.03 to 2.05 s.

## Many orphans

**Problem.** The first process reported each orphan's end through a socket, and blocked when that was full. A command that left 600 orphans during a stop of 7 s, and took 2.4 s, was dated at the end of the stop. It failed its limit of 5 s.

| option | verdict |
| --- | --- |
| A larger socket buffer | It only moves the number. |
| Reap only the main process while the socket is full | Zombies count toward the limit on processes, so the task would fail in another way. |
| **Leave an orphan's end untold while the socket is unwritable** | Chosen. Each reply carries the CPU time of all children so far, so none is lost. Linux calls a socket unwritable when it is a quarter full, which leaves room for the replies that matter. |

What is lost is an untold orphan's peak memory, which a stopped peer cannot sample either.

## When did the pipe fill?

**Problem.** At first, a task found behind a full pipe had the whole stop free. We took that for a harmless error in its favour. But `sleep 2; seq 1 500000` was charged 0.6 s, and `sleep 6; seq 1 500000` passed a limit of 5 s.

| option | verdict |
| --- | --- |
| A larger pipe | It only moves the number. |
| The pipe's time of modification | Not tried. Recent kernels do not keep it for unnamed pipes. |
| **The first process looks every 50 ms** | Chosen. It holds the writing ends anyway, and replies when one fills or has room again. It costs twenty wake-ups a second for each task. |

With all peers stopped for 7 s, the first of those is now charged 1.97 s, the second fails with 124, and the command with 600 orphans succeeds in 2.35 s.

Only time within an absence that the peer itself noticed is free, so a task cannot escape its limit by printing without end. A full pipe does not prove that every process of the task waits. That error remains, in the task's favour.

A task that the dead man's switch froze is likewise held up from the end of the countdown, and no longer for the whole stop. That time is in its `suspended_ms`; before, the result showed it nowhere. It is taken off the charge at the speed that the task had then, which may not be its last. With several stops in one run, the speed in the last one stands for all.

## Frozen for good

**Problem.** What the freezer of cgroup v1 holds cannot be killed until someone thaws it. If the peer died together with its janitor, as under systemd, tasks kept their locks, and systemd waited 246 s for them.

| option | verdict |
| --- | --- |
| Thaw in the unit's `ExecStop` | It helps only under systemd. |
| Another watchdog | It can be killed with the rest. |
| **Never use that freezer** | Chosen. A fatal signal ends what v2 has frozen, and most v1 hosts mount v2 beside it. The rest get SIGSTOP, ten times a second. A task that [undoes that](bugs/task-undid-its-suspension.md) is the one exception. |

## Stuck for good

**Problem.** A task in uninterruptible sleep on a dead file system survives SIGKILL. systemd waited two minutes for it, twice. Then with v2 it could not start the peer at all,
as the unit's cgroup lived on with its controllers handed down, and such a group takes no process.

`DelegateSubgroup=` needs systemd 254, and Debian 12 has 252. So the unit has `KillMode=process`, as its tasks die with the peer anyway, and takes the controllers back in `ExecStopPost`.
The peer waits 2 s for killed processes, where it waited 10.

`packaging/emulated/check-unit` runs these cases under systemd 252. With v2, with v1, and with both, a new peer process ran within 5 to 8 s, of which 5 are `RestartSec` after a crash.
The emulated JVM then took 35 to 139 s to be ready, so that part says nothing about a real machine. The script freezes a task by hand, in the way that the peer does.

## A stopped task that seemed never to have started

The black-box scenarios `grace-ends` and `grace-in-faults` saw one attempt start twice at `5113b31`. A peer that is shutting down does not report the tasks that it stops, and it also forgot their claims. When a shard's new owner asked about one, the peer gave it back as unstarted, so even an `--at-most-once` task went back to waiting.
Since `21e5cd9` tasks are stopped at different times, so the peer can outlive one for long. It now remembers such claims. The swarm passed 2,000 seeds with this bug in it; a story in `WorkerStoriesTest` fails without the fix.

## Dating changes of speed

**Problem.** The black box found run logs and results up to 3.8 s apart on a task's slowed time, in `rolling-restart` on 2 of 4 seeds. Both were wrong. The log gave a change of speed the time of the line before it. A result dated an overdue sleep back as if at full speed, forgot all but 128 changes, and left free time out of its mean speed.

c03224a8 dates each change when it is made, and `RunClock` keeps what it needs to date a late end. `TaskRunTest` holds each case. On real processes, with the machine's load between 20 and 57 on 32 cores, `rolling-restart` then passed on seeds 1 to 4, with 9,110 results.

## What a command loses while its peer stalls

These details held when the manual was shortened for 0.9.0.

A command runs on while its peer is stalled, as under SIGSTOP, until its lease ends after about 10 s. It is then suspended until the peer is back in touch, which costs it nothing. Up to 256 MiB of each output stream wait on disk until the peer is back. A command must wait for the peer only if it prints more than that, the disk is full or hung, the stall began in the middle of a read of its output, or it has reached its memory ceiling. A peer whose disk hangs can still suspend, signal and kill its commands.

That wait does not count toward its time limit, as the kernel cannot tell whether its other processes depend on the one that waits. Nor is it charged, except as far as the command used more CPU time than it would otherwise pay for, as when one process computes while another waits.

- **With no freezer,** tasks are suspended by SIGSTOP, which they can see and undo. A shell with job control that gets no CPU for 1 s can go on to its next line, and a parent such as `script` that gets none for 5 s can stay stopped. If such a peer stalls until 3 s after the lease's end, its tasks are killed, and run again.
