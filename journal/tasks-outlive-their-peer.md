# Tasks outlive their peer's process

## The problem

A task died with its peer. So a crash cost all of a machine's work, and `allot restart --all` waited for each machine's longest task while its other slots idled. In Alibaba's public GPU trace of 2026, 28% of jobs run for over an hour.

[Adoption](adoption.md) already lets a later incarnation take over a frozen run. What was missing is a way for the run to reach the next process, and a reason for the shard to wait for a young one.

## The design

1. When a run is 4 s old, the worker saves its claim and clock in a file in memory (`KeptRuns`, `RunSlots`), and saves the clock again at each change. The runner forks a **holder**, a proxy that keeps the run's descriptors open and gives copies to whoever calls at its socket. Brief tasks pay nothing.
2. When the peer ends, the janitor freezes all cells at once, stamps the time, and keeps a **vigil** while any holder lives. It lasts for the longest `lost_after` of the kept runs and 30 s, after which no shard would grant them. So there is no option to set.
3. Before it knocks, the next process calls at each socket (`RunSearch`). It takes the cells from the old janitor, freezes each kept one by itself, kills the others, and starts its own janitor and zygote on the same cgroups and folder.
4. At its first view the worker makes orphans of them, and asks to adopt them as ever.
5. The shard parks a claim of a few seconds if its worker's successor has joined already, or if the worker left for a restart and said that it leaves runs (`Claim.Heir`, `PlannedStop.leavesRuns`).

The kernel counts the references. A zygote ends when its connection closes, and its cells die with it. Only holders have an old zygote's connection, and they are children of the present one. So an old zygote lasts exactly as long as its last kept cell, and no cell outlives the janitor that holds its lease. The launcher's machine code has not changed.

| Rule | The hole that it closes | What catches its removal |
| --- | --- | --- |
| A successor is asked about young runs too. | A crash would repeat every run of under a minute. | `ASK_NO_SUCCESSOR_FOR_A_YOUNG_RUN` |
| Without a known heir, a young run is not waited for. | Brief tasks of a dead machine would run again late. | `TAKE_SILENCE_FOR_AN_HEIR`, `aPeerThatKeepsNothingIsNotWaitedFor` |
| A restart is no stop. | The shard would give up the runs that the peer has left on purpose. | `END_KEPT_RUNS_AT_A_RESTART`, and `KeptRunsRulesTest` for the shard's part, which the swarm missed up to seed 130 |
| A restart waits for each run that is not kept. | It would kill young runs, and those in a step. | `RESTART_UNDER_A_RUN_THAT_IS_NOT_KEPT` |
| Runs are sealed before the last look, so `srun` waits in the socket's queue. | A step could begin after the peer has resigned. | `KeptRunTest`, for the seal itself, and `KeptRunsRulesTest` for a restart that never seals, which the swarm missed |
| The outcome is kept until it is recorded, and no longer. | A run that ended just before the exit would run again. | `SAVE_NO_OUTCOME`, `KEEP_A_RECORDED_OUTCOME` |
| The vigil outlasts the shard's wait. | The janitor would kill what the pool still waits for. | `KILL_KEPT_RUNS_TOO_SOON` |
| The clock stands from the janitor's stamp. | The absence would be charged, and count toward the time limit. | `CHARGE_FOR_THE_PEERS_ABSENCE`; `SAVE_NO_CLOCK` and `RUN_ON_AFTER_A_CRASH` in `model/adopt.pml` |
| A run that was told to end is not kept. | Its heir would take that end for the command's own. | `aRunThatWasToldToEndIsNotTakenOver`, and the model |
| A SIGKILL in the absence is no result. | A service manager's kill would read as the task's failure. | `tasks-end-without-a-peer` |
| Output leaves the pipe by `splice`, into a held file at its offset in the stream. | A crash between a read and its write would lose bytes. | `KeptOutputTest` |

## A crash at any moment

The first version left four windows. Each is closed by making one step atomic in the kernel, and has a test in `KeptRunTest` or `KeptOutputTest`.

| Window | Harm | Now |
| --- | --- | --- |
| A spill file was emptied, and the mark not yet moved. | If the cell spilled as much again, that output was lost. | The peer's lock belongs to the open file, which the holder shares. It outlasts the crash, so the file stays empty. |
| `srun` called between the peer's death and the freeze. | The step failed, in a job that went on. | The holder has the listener, so the call waits for the successor. The run is marked busy before an accept. |
| A successor died between its claim and its holders. | Frozen cells had no deadline, or its own janitor wiped them. | Two locks on a file in memory, in place of a link on the disk. The last janitor out cleans up (`model/vigil.pml`). |
| From the cell's word of the end until the outcome. That is a second for a long task, and minutes while files are stored. | A finished task ran again. | The reply is peeked at and saved before it is taken. The judged end is saved before the cell is cleared. |

For the last, keeping the cell until the outcome was saved would have needed no further record. But the slot's next task would then miss a warm interpreter, and its lane's leftovers would be counted late.

## Under systemd

With cgroup v2, systemd 252 cannot start a process in a unit whose children have controllers. Taking the controllers away would lose the cells' memory counts.

| Option | Why not |
| --- | --- |
| `DelegateSubgroup` | It needs systemd 254. Debian 12 and RHEL 9 have 252. |
| A supervisor as the unit's main process | A kill of `MainPID` would end all tasks, and exit code 76 would mean nothing. |
| The peer moves into a second unit | Its log would go under that unit's name. |
| A second unit with `PartOf` or `StopPropagatedFrom` the first | As we read systemd's rules, an automatic restart passes through both. |

So `allot-tasks.service` holds the cells and the launcher's processes, and `StopWhenUnneeded` ends it once the peer's unit stays down. Both lie in one slice, so that they weigh together against other services as before. A mistake in the options is the likeliest failure of a roll, and leaves the unit down, so it pins the second unit for five minutes.

`Surroundings` tells where keeping cannot work. It climbs through parents that are shells or have one child. If that reaches systemd from a service with no second unit, or the top of a PID namespace, the peer keeps nothing. It can be fooled by a container whose entry point is neither a shell nor a known init, has other children, and exits with the peer.

## What two builds must agree on

`formats/` describes the records. `KeptLayoutTest` pins the slots, the order of a holder's descriptors, the vigil's file, and what an old `srun` program expects. `KeptRunTest` pins the places in a cell's replies, which are also compared at recovery.

## What was measured

The real peers ran as root, on four busy cores, with the controllers of cgroup v1 and the freezer of v2.

| Trial | Result |
| --- | --- |
| `tasks-outlive-crashes`: five kills of a worker | Four tasks kept their process, output, collected file, memory limit and exit code. |
| A simulated roll of nine stable peers and 40 workers, full of hour-long tasks | Under ten minutes, and no task started twice. |
| `tasks-outlive-a-roll` from this build to that of `formats/next_release.py`: five peers, 40 endless tasks | 57 s, and no task started twice. `tasks-outlive-an-upgrade`, which has 49 peers, was [run later](upgrading-to-0.9.md#nine-stable-peers-and-40-workers). |
| `KeptBenchmark`: the peer's CPU time, in three warm rounds | A task takes 4.0 to 4.5 ms, and 4.6 to 5.2 ms if it is kept. A GiB of output takes 0.8 to 1.2 s, and 1.3 to 2.5 s through the `splice`. A task of under 4 s is never kept. |
| `check-unit` with systemd 252 and cgroup v2 | One process outlived a kill and `allot restart`, and each successor recovered it. The emulated peer, short of CPU, then took over 180 s to be ready, so the other stories were [run later](upgrading-to-0.9.md#under-systemd). |
| The two units there, with a script in place of the peer | A stop, a stop while the peer was down, and an exit with 0 each left no task. After an exit with 2 it stayed. |
| `model/adopt.pml`, with crashes | It holds in 13.8 million states, and each of its 13 planted bugs is found. |

## Options

Only the choice was built. The others were weighed against the code.

**Freezing at once, or running on to the lease's end.** A dead peer could be treated as a stalled one, so that tasks lose no time in a quick restart. But the successor must freeze them anyway before it knocks, the young cells would have to be told from the kept ones by the janitor, which cannot decide anything, and limits would go unwatched. Freezing at once makes the charge exact by one time stamp. The price is that tasks stand for the whole absence: 5 to 9 s in a roll.

**A holder for each run, or the janitor holding all.** A proxy has no table and cannot add, so a janitor could not keep a changing set of descriptors. A holder is a loop of three system calls, in a few pages.

**A socket, or `pidfd_getfd`.** Taking the descriptors straight from the cell needs no holder, but needs the right to trace, which Yama and containers deny.

**Notes in memory, or on the disk.** A note on the disk can be torn, can be stale after a reboot, would hold secrets, and would make the supervising thread wait for the disk.

**Whose zygote.** Taking over the old janitor and zygote leaves one of each. But new tasks would then inherit the first process's limits and CPU set for as long as any task spans each restart. Leaving old cells in cgroups of their own is simpler still, but weights count only among siblings, so a kept borrower could not be slowed for a new lender.

**Keeping outcomes, or freezing at the grant.** A run can end between the peer's last report and its exit, and a long run waits a second for the witness of its machine's end. With 320 hour-long tasks, about one roll in ten would repeat one. Freezing at the grant closes that too, but idles the machine for the whole handover, and does nothing for a crash.

**A pool of three** used to wait for an idle moment before a stable peer left. A peer that keeps its runs leaves at once, as such a moment would be an hour away.

## Wrong guesses

The first roll of real peers repeated 4 of 40 tasks, though the simulator's had repeated none. Their shard had a new owner, which knows only that the worker is gone, and guesses that it fell silent 13 s ago. Runs of 15 s thus looked 2 s old. The simulated roll had begun 20 s in. Where an heir is known, a claim's age now counts up to its parking (`aYoungRunOutlivesTheRestartOfThePeerThatOwnsItsShard`).

A kill in the absence was first known by the run's ending before its first thaw. But a killed shell's children outlast it, so the run was thawed and failed with 137. The cell's own time of the main process's end now decides. Reading that code also showed that a run which was adopted before its thread first looked would never have been thawed.

A successor replaced the blank file that covers secrets. Nothing can be mounted over a deleted file, so a kept cell could not be covered again, and its task failed.

The first version put each kept stream in a file, however short. A lane of five-second tasks would have pushed its own long outputs out of the archive within hours. A short stream now stays in the held file in memory. That version also never reused a kept run's cell, which would have cost every Python task of over 4 s its warm interpreter.

`no_process_outlives` and `AdoptionCheck` were loosened at first. The former now demands silence from a peer's death until a later process logs that the run goes on. The latter checks each heir that a shard names against the views.

## What a tester found

A model that had not written the change tried it on three stable peers and three workers. One worker ran as `nobody`, with only a delegated cgroup of version 2. It found no lost output and no wrong result.

| Trial | Result |
| --- | --- |
| Four `kill -9` of the root worker and the ordinary one, under 24 tasks | None started twice. Output, errors, `--stdout` files, collected files, 150 kB of input, images, and Slurm jobs between steps were whole. `submit --wait` got 12.8 million lines in order. A warm Python finished its call. |
| Limits in the same trial | Memory limits held. A time limit of 20 s ended at a charge of 20.0 and 20.1 s. |
| An exit, and a cancel, while the peer was away | The exit code and output were kept. The cancelled task was not charged. |
| 140 tasks of 5 to 8 s under six kills, two of them during a start or just after | No task ran to its end twice. Those that ran again had been under 4.5 s old. |
| `allot restart` under an `srun` step | It waited for the step. `exec`, `signal` and `cancel` then worked on the kept tasks. |
| A return with 8 slots in place of 24 | Three tasks of 8 slots went on at a third of their speed. |
| SIGTERM, also before admission, a drain, and `allot down` after a kill | No process was left. |
| A worker that never returned | Its task stood still from the kill, ran elsewhere 13 s later, and was gone after 39 s with its cgroups. |

Four checks were weaker than they looked.

- No test failed if a restart never sealed its runs. On the simulator's fast network, the removal follows the last look before a step can begin. With 5 to 75 ms of delay, 8 of 15 runs lose their task to that bug.
- `AdoptionCheck` took any other incarnation for a present heir, even a predecessor, or a stranger if neither had a node id.
- `no_process_outlives` took a later process's ending of a suspended run for its resumption.
- `kept-tasks-end-with-their-peer` gave a stopped worker's tasks as long to go as a vigil would have taken to kill them, and did not ask that any task had been kept.

`StoppedPeerTest`'s child once ended with no word, and **the cause is not known**. The test had dropped the child's errors and exit code, and now shows both. No path of the child's own ends it without a line, and the kernel logged no kill of a JVM for memory. Each kill in the runner is of its own unreaped child, or of a process that it has just listed or checked. So the guess is a signal from outside, on a busy shared machine with only 32,768 pids.

## What is open

1. **A job in an `srun` step** ends with a crash, and a restart waits for a moment between steps. The ranks' output passes through the peer's memory. A step of one rank could write to `srun`'s own pipes, and its keeper's replies could be saved as a cell's are.
2. **`systemctl restart`** sends SIGTERM, and so ends tasks as a stop does.
3. **Young cells** stay frozen, and are not killed, until the successor comes or the vigil ends.
4. Parking frees a capped lane's permits, so in a roll its waiting tasks pass the kept ones, which then wait frozen for room.
5. A crash in the second after a task has exited with 129, 137 or 143 runs it again, as that may have been its machine's end.
6. Each recovery stacks a cell's covers once more. A container is untried.
7. SIGTERM while the JVM starts ends a peer as a crash does, so the tasks that it was to recover stay frozen until their vigil ends. No handler can cover that time. From `Node.run` on, the signal waits up to 10 s for the start, and then stops the peer in order.

## What a crash and a restart keep

These details held when the manual was shortened for 0.9.0.

A task that has run for five seconds outlives a crash of its peer, and `allot restart`, which does not wait for it. It is frozen when the peer's process ends. The next process on that data folder takes it over, with its limits and output, and it is charged once. If none comes within the lanes' `lost_after` and 30 s, it is killed. A stop, a drain and SIGTERM leave no task behind.

After `allot restart`, the pool waits for the peer for the lane's `lost_after`. After a crash, it waits as for a silent peer, so a task that is under a minute old needs the peer back within about 15 s.

| | A crash | `allot restart` |
| --- | --- | --- |
| A Slurm job, while an `srun` step runs | Ends the job's attempt | Waits for a moment with no step |
| A command of `allot exec` | Ends that command alone | Waits for the command |
| A task that has been told to end | Ends the attempt | Waits for it |
| A task whose lane's `lost_after` is under a minute | Keeps it, unless that is 0 | Waits for it |

## A restart froze tasks that forbid it

Seed 56582 showed a peer that froze a `--no-suspend` task to restart. The check sees that only in a pool of three, where the peer ends its own incarnation while it is still in touch. In larger pools the removal comes first, which the check excuses, so thousands of seeds had passed. A story with five peers showed 8.3 s of suspension there too.

We could have told the check that a peer which has resigned is out of touch. But the option says "never", and 0.8.0 kept that in a restart, by waiting. So a restart now waits for such a task, up to `--task-wait`. It is still kept across a crash, where the other choice is to lose it.
