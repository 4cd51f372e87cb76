# Tasks outlive their peer's process

## The problem

A task died with its peer. So a crash cost all of a machine's work, and `allot restart --all` waited for each machine's longest task while its other slots idled. In Alibaba's public GPU trace of 2026, 28% of jobs run for over an hour.

[Adoption](adoption.md) already lets a later incarnation take over a frozen run. What was missing is a way for the run to reach the next process, and a reason for the shard to wait for a young one.

## The design

It is on only with `--keep-tasks TIME`; "What is next" says why.

1. When a run is 4 s old, the worker saves its claim and clock in a file in memory (`KeptRuns`, `RunSlots`), and saves the clock again at each change. The runner forks a **holder**, a proxy that keeps the run's descriptors open and gives copies to whoever calls at its socket. Brief tasks pay nothing.
2. When the peer ends, the janitor freezes all cells at once, stamps the time, and keeps a **vigil** for as long as any holder lives, up to `TIME`.
3. Before it knocks, the next process calls at each socket (`RunSearch`). It takes the cells from the old janitor, freezes each kept one by itself, kills the others, and starts its own janitor and zygote on the same cgroups and folder.
4. At its first view the worker makes orphans of them, and asks to adopt them as ever.
5. The shard parks a claim of a few seconds if its worker's successor has joined already, or if the worker left for a restart (`Claim.Heir`).

The kernel counts the references. A zygote ends when its connection closes, and its cells die with it. Only holders have an old zygote's connection, and they are children of the present one. So an old zygote lasts exactly as long as its last kept cell, and no cell outlives the janitor that holds its lease. The launcher's machine code has not changed.

| Rule | The hole that it closes | What catches its removal |
| --- | --- | --- |
| A successor is asked about young runs too. | A crash would repeat every run of under a minute. | `ASK_NO_SUCCESSOR_FOR_A_YOUNG_RUN` |
| A restart is no stop. | The shard would give up the runs that the peer has left on purpose. | `TAKE_A_RESTART_FOR_A_STOP`, `END_KEPT_RUNS_AT_A_RESTART` |
| A restart waits for each run that is not kept. | It would kill young runs, and those with steps. | `RESTART_UNDER_A_RUN_THAT_IS_NOT_KEPT` |
| The outcome is kept until it is recorded. | A run that ended just before the exit would run again. | `SAVE_NO_OUTCOME` |
| The clock stands from the janitor's stamp. | The absence would be charged, and count toward the time limit. | `CHARGE_FOR_THE_PEERS_ABSENCE` |
| A run that was told to end is not kept. | Its heir would take that end for the command's own. | `aRunThatWasToldToEndIsNotTakenOver` |
| A SIGKILL in the absence is no result. | A service manager's kill would read as the task's failure. | `tasks-end-without-a-peer` |
| Output leaves the pipe by `splice`, into a held file at its offset in the stream. | A crash between a read and its write would lose bytes. | `KeptOutputTest` |
| The run is marked while a cell's reply is read. | The cell tells of the end once, so a successor would wait for ever. | Nothing yet |

## What works

All real peers ran as root, on four busy cores of one host, with the controllers of cgroup v1 and the freezer of v2.

| Trial | Result |
| --- | --- |
| `tasks-outlive-crashes`: five kills of a worker | Four tasks kept their process, output, collected file, memory limit and exit code. |
| By hand: a pause, then four kills | A spill of 4.8 MB and a `logs -f` of it were whole. A task that ended in the pause kept its code and 2 MB of output. A time limit of 40 s was charged 40.006 s across 30 s of absence. An `sbatch` job kept its output file and then ran a step. `exec` and a cancel worked afterwards, and the pool key stayed hidden. |
| `tasks-outlive-a-roll`: three stable peers and two workers, with 40 endless tasks | 59 s and 46 s in two runs, and no task started twice. Both sides were the same build. |
| `kept-tasks-end-with-their-peer` | A dead peer's tasks stood still, and were killed after `TIME`. Neither that nor SIGTERM left a process. |
| A simulated roll of nine stable peers and 40 workers, full of hour-long tasks | Under three minutes, and no task started twice, when runs were still kept from 5 s. A real one of that size has not been run. |
| The six planted bugs | Each was caught by seed 60, while runs were still kept from 5 s and not 4. The first draw restarted any busy peer once; by seed 150 it had caught one, missed two, and was stopped. It now restarts the peers of young commands, three times. |

`tasks-end-without-a-peer` passes too. So do the static checks, the tests of formats and layers, the stories of kept runs and of adoption, and 40 swarm seeds, of which 20 keep runs. The last mend of `Supervision` came after the static checks and after `tasks-outlive-crashes`; the other three scenarios ran on it.

These have not been run on this change: the other stories, among them those of stops and rolls, the other planted bugs, the older scenarios of the black box but one, and 34 of the 46 test classes of `allot-exec`, but for those of output. Run `.ci/run` first.

## Options

Only the choice was built. The others were weighed against the code.

**Freezing at once, or running on to the lease's end.** A dead peer could be treated as a stalled one, so that tasks lose no time in a quick restart. But the successor must freeze them anyway before it knocks, the young cells would have to be told from the kept ones by the janitor, which cannot decide anything, and limits would go unwatched. Freezing at once makes the charge exact by one time stamp. The price is that tasks stand for the whole absence: 5 to 9 s in the roll below.

**A holder for each run, or the janitor holding all.** A proxy has no table and cannot add, so a janitor could not keep a changing set of descriptors. A holder is a loop of three system calls, in a few pages.

**A socket, or `pidfd_getfd`.** Taking the descriptors straight from the cell needs no holder, but needs the right to trace, which Yama and containers deny.

**Notes in memory, or on the disk.** A note on the disk can be torn, can be stale after a reboot, would hold secrets, and would make the supervising thread wait for the disk.

**Whose zygote.** Taking over the old janitor and zygote leaves one of each. But new tasks would then inherit the first process's limits and CPU set for as long as any task spans each restart. Leaving old cells in cgroups of their own is simpler still, but weights count only among siblings, so a kept borrower could not be slowed for a new lender.

**Keeping outcomes, or freezing at the grant.** A run can end between the peer's last report and its exit, and a long run waits a second for the witness of its machine's end. With 320 hour-long tasks, about one roll in ten would repeat one. Freezing at the grant closes that too, but idles the machine for the whole handover, and does nothing for a crash.

**A pool of three** used to wait for an idle moment before a stable peer left. A peer that keeps its runs leaves at once, as such a moment would be an hour away.

## Wrong guesses

The first roll of real peers repeated 4 of 40 tasks, though the simulator's had repeated none. Their shard had a new owner, which knows only that the worker is gone, and guesses that it fell silent 13 s ago. Runs of 15 s thus looked 2 s old. The simulated roll had begun 20 s in. Where an heir is known, a claim's age now counts up to its parking (`aYoungRunOutlivesTheRestartOfThePeerThatOwnsItsShard`).

A kill in the absence was first known by the run's ending before its first thaw. But a killed shell's children outlast it, so the run was thawed and failed with 137. The cell's own time of the main process's end now decides. Reading that code also showed that a run which was adopted before its thread first looked would never have been thawed.

The black box took a kill for the end of every run on that host, and paired a pause with its end only within one incarnation. `no_process_outlives` now excuses the recorded attempt of an adopted run on a peer with the option, and `Peer.logged_runs` follows a run from one incarnation to the next.

## What is next

1. **The systemd unit,** which is why the option is off. With cgroup v2, systemd 252 cannot start a process in a unit whose children have controllers, so `ExecStopPost` kills the cells. Taking the controllers away instead would lose the cells' memory counts. The cells need a second, delegated unit that stays up through automatic restarts and stops with the first, or else `DelegateSubgroup` of systemd 254. Nothing here has run under systemd, or on a host with only cgroup v2. Then the unit should give the option.
2. **Steps and entered commands.** Their ranks' pipes and `srun`'s connection live in the peer, so one call bars a run for good. Most Slurm sites' long jobs use `srun`. A run whose entered commands have all ended could be kept again with little work.
3. **Images and fork servers.** An image needs only its lease taken again before the cache is trimmed.
4. **Two different builds.** The records are in `formats/`, but no test pins `RunSlots`, the order of a holder's descriptors, or the fixed places in `Spawn`'s replies, of which only the last is checked at recovery. No roll between two builds has been run.
5. **Young cells** stay frozen, and are not killed, until the successor comes or the vigil ends.
6. A kept cell loses its `PidRange` lock and its `KillOrder`, and each recovery stacks its covers once more. Each restart leaves two small files until the launcher closes.
7. Three narrow windows. A crash just after a spill file is emptied, if the cell then spills as much again, loses that much output. An `srun` that starts between the peer's death and the freeze fails in a job that goes on. A successor that dies between its claim and its own holders leaves frozen cells with no deadline, until the next process comes.
8. Parking frees a capped lane's permits, so in a roll its waiting tasks pass the kept ones, which then wait frozen for room.
9. `model/adopt.pml` has no crash that keeps a run. A peer that is not root is untried, and the cost of the `splice` is not measured.

One change holds without the option. The tasks that `allot restart --task-wait` has ended are parked until the peer is back, or for `lost_after`, since the shard cannot tell whether a peer keeps runs.

## Text for the release

For the changelog: With `allot peer --keep-tasks 30m`, a task that has run for five seconds outlives a crash or a restart of its peer, and `allot restart` does not wait for it. [Machines and zones](../docs/machines.md#keeping-tasks-across-a-restart) says where that works.

For the known issues: `--keep-tasks` does not work under the shipped unit on a host with only cgroup v2, nor in a container. Tasks in images or warm interpreters, and those that `srun` or `allot exec` has entered, still end with their peer.

For the journal's index: Tasks outlive their peer's process: holders, the janitor's vigil, and when a shard waits for a young run.
