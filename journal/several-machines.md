# One task on several machines

## The problem

11% of public job scripts ask for more than one node, and were refused. A model that did three users' work beside real Slurm had shown what is needed: twelve variables, and an `srun` that starts ranks on named machines. The rest is the pool's part. All members must start or none, a lost one must stop all, and two such tasks must not each hold half of the pool.

## The model

A **gang** has one claim, which lists its members. Only the first member runs the command. The others run `sleep` in a cell, which the first one's `srun` enters as it enters its own. These options were weighed by reading, and only the last was built.

| Option | Verdict |
| --- | --- |
| A job of N tasks that is granted whole | Users would see N results, and a retry would be a rerun of the job. |
| A claim for each task and rank | Listings, cancels, job limits, retries and expiry all find a task's one claim by its id. Each would need to know of ranks, and one more record would have to join the outcomes. |
| The first member supervises the others | Workers have no messages for each other, and the shard could not tell when a cap's permits are free. |
| **One claim, and a roll in the owner's memory** | The ledger, permits, queues and results see one wide task. |

| Rule | The hole that it closes | Its test |
| --- | --- | --- |
| No allowance until every member has its slots. | A refusal by one would cost an attempt on all. | A story with a member that never gets its orders |
| The first member gets its part only once all others run. | The command could start without them. With this rule a member may still give its claim back at any time before it starts, so nobody waits in a two-phase commit. | `START_THE_FIRST_MEMBER_ALONE` |
| The claim closes when every member has ended or is removed. | Permits would be free, or the next attempt running, while ranks of this one are alive. | `CLOSE_A_GANG_AT_ITS_FIRST_OUTCOME` |
| A member that never reports voids the outcome. | `mpirun` fails within a second of a crash, and the removal takes 15 s. The task would have failed, or with `srun a; echo done` succeeded. | `OVERLOOK_A_LOST_MEMBER` |
| No outcome is acknowledged before the claim closes. | A new owner would not know who has ended. So nothing but the members is stored. | The swarm's changes of owner |

All members are charged for as long as the first ran. So a sleep is charged exactly, and a further member cannot inflate the bill.

## A silent member

A single task is parked: its escrow and permits return, and it waits for up to five minutes. A gang is not, for two reasons. Its live members still hold allowance, so parking would first need each to confirm that it is frozen, with a round number on every message against late copies. And those members keep their machines idle meanwhile.

So the claim stays as it is for at most 30 s after the removal, and an heir takes the member's place in it. With 10 s of grace and the removal of a second silent member, the escrow is back within 55 s. The owner tops up no silent run, and a gang gets only 10 s ahead, so all members stand still before the removal with no message at all. The price is that a gang outlasts a cut of 45 s, and not one of five minutes.

**A wrong guess.** I thought that such an adoption need move nothing in the ledger. Four of the first 130 seeds showed a paused member that had run past its part. It now escrows the past use, as for a single task.

## Gathering

A decider reserves as many peers as the gang has members, or none, and grants them when a further round of prices shows each clear and reserved for it. Peers order gangs by the date of their turn, which is a total order, so the older gets all that it asks for. The date travels in the reservation, which lasts 5 s, so a new decider finds both its peers and its place there.

- **A turn is kept once it is owed.** Otherwise the lane's own small tasks, or its bill for the idle slots, would end the gathering just before it is complete.
- **The lane pays for the slots that idle.** They come off its lag, and a lane of gangs may be a day ahead where others may be five minutes. Without the second, one hour on the whole pool would be forgiven after five minutes.
- **What failed.** In `workloads/machines/backlog.json` a gang of 16 never started in 40 minutes, and half of the pool idled. A lane of wide tasks keeps the room that they free unless a rival's deadline is clearly earlier, and the gang's deadline grew later as it paid for idle slots. No story had wide tasks in the way. A gang's reservation now stands against that too.
- Lanes within their shares pass a gang that is over its own for its first minute, as they pass any wide task, and [for as long as it waits for earlier tasks](bugs/a-gathering-gang-held-up-modest-lanes.md).

### Waits and shares

These are simulated, from one run each of the files in `workloads/machines/`. The pool has 24 machines of 8 slots and 4 GPUs, which two lanes fill with tasks of 10 to 300 s.

| A gang of four machines comes to tasks that | Gangs | Median wait | Longest | Slots busy |
| --- | --- | --- | --- | --- |
| can be slowed | 4 | 4.5 ms | 4.7 ms | 100% |
| hold the GPUs, and are preemptible | 4 | 24 s | 233 s | 91% |
| hold the GPUs | 2 | 211 s | 258 s | 91% |

The last row is the limit for a scheduler that does not know when tasks end: 16 tasks must end, and the longest of 16 is near the 300 s of the longest of all. Evictions keep to the victims' budget of 1.5%, which does not pay for four machines every 150 s. [Whole machines](whole-machines.md) meet the same bound.

In `GangStoriesTest`, a lane that is due 16 of 48 slots has a backlog of gangs of 32. Over 50 minutes it got 14.1 slots, and the two other lanes 15.6 each. In ten minutes of `backlog.json`, the other lanes were 17% under and 12% over their dues.

## Ranks on other machines

A rank is an entered command behind one connection from the first member's peer, with the frames of `allot exec`. Workers that joined by token cannot check each other's certificates. A relay through a stable peer would put every rank's output on that peer, and end the step when it restarts. So both ends prove a ticket that the shard gave to just these two, by a MAC over both certificates. Such a connection carries no messages, and can only start a rank in that member's cell.

The tickets come from the pool's sealing key. The protocol's own random numbers can be predicted from peers' ids.

**What the trials found.** A local pool that root has started picks a task's account by its folder and `PATH`. The members had neither, so their ranks ran as another account, and could not enter the folder. Reading found that the file store served only a task's first peer.

Seven peers with a network and a host name each ran Open MPI and MPICH with six ranks on three machines, by `sbatch` and by `allot submit`. torchrun and Lightning had four ranks on two. With a member's peer killed under Open MPI, the job began again on three machines 14 s later, and completed with five ranks. A job whose member was cut off for 35 s went on as the same attempt, and lost none of its ranks' 480 lines.

## What a tester found

A model that had not written this ran three stable peers and nine workers in three zones, each with its own network. Six of the workers had joined by token.

- **A further member replaced the first one's output.** Its `sleep` ends by a kill, so it copied its empty streams to the file store, under the attempt's names. Once the first machine was gone, so was the output of an attempt that had failed. Workers without the pool key were refused, and logged that for every gang. Further members now copy nothing.
- **A cancel could lose the charge and the output.** A first member that has ended no longer answers the owner's questions. If another took 2 s more to report, the task was "cancelled while its peer did not answer", at no charge. The owner now waits while all members are trusted.
- `allot drain` did not list a gang on its further members, and `squeue`'s `%B` and `sstat`'s `MaxRSSNode` named all hosts.

Swarm seed 1000000013 failed for a single task. The pool's date jumped 25 minutes forward after its grant, so a run of 3 s seemed old, and was parked for five minutes when its worker vanished. The owner that granted a claim now also bounds its age by its own monotonic clock. A later owner still goes by the date.

These held, and left no process on any member:

- A first or further member's peer was killed, stopped, cut off, drained or restarted. Each gave one result, with no two attempts at once. After a minute's run, a silence of 27 s cost no attempt, though a stable peer died meanwhile.
- Twenty gangs of six or seven of the nine machines, and thirty of two, all finished while each stable peer was killed in turn. The charges of the thirty added up to their lane's spending in the ledger, and the ranks of each began within 0.73 s.
- A cancel, a time limit and an eviction gave every process on every machine SIGTERM and its grace period.
- A pool at level 6 refused the field by name.

## What is left open

- A lane that has nothing in the pool for a minute is forgiven its lead.
- A gang does not outlive its peers' restarts, as no step does.
- The judge has no ideal for gangs, so it does not judge their own lanes, or idle slots. It [judges the other lanes](bugs/a-gathering-gang-held-up-modest-lanes.md).
- Only the first member can be entered, and shows its use.
- Ranks can see and kill what keeps their member's cell. It was a `sleep`, so `srun pkill sleep` failed the task. It is now a program of one system call, `allot-member`, unless the data folder is mounted `noexec`. A link to `sleep` would fail where that program goes by its own name.
- A retry does not avoid the machines on which it failed. The claim remembers only its first, and the fault may be any member's. Avoiding them all must be a cost in `Gathering`, as the pool may have too few others, and the decider hears only of outright bans.
- `sbatch -N2 -w one` is refused, where Slurm adds a second node.

## Sizes and zones

These details held when the manual was shortened for 0.9.0.

All machines get the same size, so `sbatch -N3 -n7` takes three slots on each. Peers on one host count as several machines, and have the same name. Of two tasks that want the same machines, the one that has waited longer gets them all, and a task that no set of peers could hold reserves none. In a pool of over 128 peers that fit a task, each look covers a part, so it may span zones though one had room. The result lists all the hosts. Its CPU time is their sum, and its peak memory is that of the fullest.

## An eviction that the check did not know

In seed 1000000063 a further member was evicted. The first ignored SIGTERM, and ended by itself within its grace period. The pool rightly counted an eviction and ran the task again, as the command had lost a machine. The check looked only at whether the first was stopped, and took that for a double run.

It now takes an attempt for cut short if a member was stopped *before the first ended*. Every member is stopped after that, so excusing any stopped member would have excused every repeat of a preemptible gang. The result must still count the eviction.
