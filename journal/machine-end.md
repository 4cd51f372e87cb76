# A machine's end is no task's result (others-1, assumes-5)

**The problem.** systemd's scopes and outer batch systems send SIGTERM to every process. A peer discarded an attempt only if it had sent that signal itself. So of four tasks none ran again: two failed with 143, and two that save and exit with 0 succeeded, half done, and their follower ran. Model testers found this twice.

**The design.** The zygote blocks every signal, and no isolated task can reach it. So a SIGTERM, SIGHUP or SIGINT that is pending there, or its death, shows a signal to all. The kernel shows that in `/proc` at once, with no need of a CPU for the witness. A run that was alive then is reported as one that its peer's stop ended.

The task may get its signal first, so an end waits for the witness: for 1 s if its code is that of such a signal or the peer is stopping, and otherwise for a hundredth of its life, up to 1 s. Tasks under 100 ms do not wait. That idles at most 1% of slot-time, and 0.2% for tasks of ten minutes. A task with such a code gives up its slot, cell and thread before it waits.

| Option | Why not |
| --- | --- |
| Discard every end once the peer is stopping | The shipped unit signals the peer alone, so that tasks can finish. They would all run twice. |
| The cell's first process as the witness | It is in the task's process group, so `kill 0` reaches it. Signals of one kind merge, so the sender's pid cannot be trusted to tell. |
| Discard every death by SIGTERM | It misses the worst case, the exit with 0, and a task that signals itself would go round in circles. |
| Wait 1 s after every end | It would halve the use of slots by tasks of 1 s. |
| Wait longer for tasks that catch SIGTERM | Every Go and Java program does, and a shell that ignores a child's death does not. |
| A BPF program on `signal_deliver` | Not tried. It could tell exactly that a task had a signal from outside, with no wait, but needs root and a hook in every signal of the host. It is the next step if the wait proves too short. |

**Measured, once each.** Seven real workers were signalled in five orders of tasks, helpers and peer, with SIGTERM, SIGHUP or SIGKILL. On 0.8.0, 6 of their 14 tasks ran again and finished, and now all do. Where a task that exits with 0 came first of all, the other signals followed with no gap.

## What the waits cost

The table has the median time from a command's end to the next start on one slot, from one run each on a loaded machine.

| Command | 0.8.0 | Every wait in the slot | Now |
| --- | --- | --- | --- |
| `sleep 0.2` | 21 ms | 15 ms | 15 ms |
| `sleep 3` | 13 ms | 50 ms | 41 ms |
| `kill $$` | 16 ms | 1,018 ms | 31 ms |
| `trap 'kill 0' EXIT` | 5 ms | 1,012 ms | 24 ms |

The second of waiting was free, so it was unfair too. Beside a job of `kill $$`, a team that was due half the pool got 29%, and 14% in the simulator. Now the worker takes such a run out of its room and reports it as suspended, and only its result waits.

The hundredth still idles the slot, which is a real loss. It could be freed in the same way, but then no freed slot would be offered together with a result. That path lets a lane keep its slot and a wide task's room, and the scheduler's shares were all measured with it. The change needs the swarm of shares, and was not tried.

**A hole.** The witness was not asked if the peer wanted the task killed, as under a grace of 0. A task that had already exited with 0 at the machine's signal then succeeded. Now only a kill that really ended it counts.

`allot up` keeps its scopes, as it needs the peer's pid and streams, and a scope has no main process that could be signalled alone. No systemd was at hand: the signals were sent by scripts and by `MachineEndTest`.
