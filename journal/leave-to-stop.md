# Leave to stop

## The problem

In 0.6.0 an operator restarted one peer, waited for `/readyz`, and went on to the next. Computed for 4,000 full peers, that took 55 hours and killed 23,000 tasks. `/readyz` was also a guess. A new peer could not know that another had lost power a second before, so it said yes, and the next stop halted a small pool. A pool that was stopped by SIGTERM shrank as it went, and then depended on its last eight disks.

## What bounds a roll

With lengths log-uniform from 50 ms to 10 minutes, a running task has 150 s left on average, and the last of eight about 370 s (computed). If a part p of the pool is out at once, a roll takes about 380 s / p and a tail of up to 10 minutes, whatever the pool's size. A finishing peer still uses 40% of its slots, so about 1 − 0.6 p of all slots are busy. Four hours need p ≥ 2.8%, and 90% busy needs p ≤ 16%. The default is 10%, which keeps 90% busy even if the peers are down for the whole of their turns, as in slow reboots.

## The design

Only this design was built. The others below were rejected by argument.

**The request is in the member's entry.** A list in the charter would have reached every worker at each step, thousands of times. State in the proposer's memory would have died with it. Peers that are away are in the view's list of the gone, which now keeps workers too while they are expected back.

**There are two steps, a turn and a grant.** Minutes pass between them, so a judgement of safety at the first would be stale at the second. The turn costs only capacity. The grant takes seconds, and reuses the path of SIGTERM, which copies the peer's shards before it goes. So a peer that never returns costs no copy. The price is that each restart of a stable peer copies its shards away, and some of them back. That was not measured with large stores.

**Peers that are away keep their turns.** A timeout would let a release that cannot start take down the pool, a tenth at a time. They also count toward the majority that must stay, or each grant would lower the bar for the next.

**Requests are not revisions of the charter.** Those apply one at a time, so 400 machines that ask at once would have overtaken each other for minutes. A request names an epoch instead, and leaves alone any member that was admitted or asked later. So these requests are not in the audit log.

**A whole pool stops in one view that changes nothing else**, and its members then propose no other. It is a power cut at a quiet moment.

## What was deleted

The wait of `/readyz` for a spare voter was deleted as a guess, and [put back](trying-restarts-and-upgrades.md), as tools that replace machines have only that signal. The seats that stopped peers keep remain, as SIGTERM still asks for no leave.

## Measurements

`Roll`, in the simulator's tests, takes a workload file and a percent. It rolls the pool behind a load balancer that asks `/readyz` every 2 s, and counts every try that is not accepted. Both runs had the streams of `larkspur-400.json`, 10%, and a retention of 2 minutes to save memory. They ran on the first build, before restarted peers came back on probation.

| Pool | Warm-up | Roll | Busy | Starts, with the warm-up | Killed, started again or refused | Views |
| --- | --- | --- | --- | --- | --- | --- |
| 400 stable peers of 8 slots | 600 s | 4,071 s | 94.4% | 302,273 | 0 | 1,580 |
| The pool of `larkspur-fleet.json`, with 1 slot for each worker | 120 s | 2,052 s | 99.6% | 179,171 | 0 | 8,302 |

The first agrees with the computation. In the second, the workers were done after about 1,900 s. Workers that are ready now share a view; what that saves was not measured.

The black box's `roll` has five stable peers and three workers. They ran on three cores of a machine with a load of 65 to 150. No run killed a task or started one twice.

| Run | Roll | Probes not accepted at the first try |
| --- | --- | --- |
| First build, beside a simulation on those cores | 177 s | 2 |
| First build, without it | 115 s | 1 |
| With probation, beside a simulation and, at first, unit tests | 334 s | 12, all while those tests ran and before any stable peer had stopped |
| With probation, and no simulation or tests on those cores | 182 s | 0 |

**A cold peer must not own a shard.** The first three failures each came within 5 s of a stable peer's return, and all had shard 0 closed. The planner gives a newcomer that shard at once, to warm it up, and there the newcomer answered 1 to 2 s late, so the shard stayed closed for 6 s. I first blamed the simulation beside it. A peer that is back now starts on probation, and no grant relies on it until it has answered promptly for 30 s. That adds at least 30 s for each stable peer of a small pool.

## What went wrong

- A story killed a second peer at fixed times around the grant, and found the first one gone. In the simulator a handover is over in milliseconds, so both deaths seem to have come after it. The story now strikes at the event. A failure after a peer has left is an ordinary second failure, which a pool of four does not survive.
- `allot stop` first learnt from the other peers that its peer had left. In the black box, where each serves clients on loopback only, it reached none, and failed with a refused connection after a good stop. The peer now stays for 5 s to answer for itself.
- The new exit status also reached `drain --within`, which then exited with 75, so that systemd would have started the peer again on a machine that was about to go. A trial of that option as a user found it.
- In a pool of three, a peer that had ended its tasks after `--task-wait` waited for a lull, which those very tasks prevented, and so halted the pool for good. Seed 594 of the swarm found it, after 500 had passed. The limit now bounds that wait too.
- I expected to simulate 4,000 peers of 8 slots through a whole roll. That runs at about half of real time, with a flat profile, so it needs over two hours of a core. It was not run.

## A restart that outlasted its storm

Fault seed 1521 failed with "no audit reaches every shard". A stop of the whole pool had been called off after peers had ended their tasks. Those peers owe a restart, and ask for it again after each cancel, so the roll went on in the healed pool. The swarm's auditor only ever asked the last machine, and asked for 5 s of the 8 s in which that one was restarting. It now asks the last machine that has not stopped with leave. Its deadline and its checks are the same.

A second reader noted that restarts without end could then pass. So each trial now also requires, after its audits, that no stop is planned and no peer is down.

## The stages of a stop, and its edge cases

These details held when the manual was shortened for 0.9.0.

A pool of three stable peers cannot spare any. It refuses submissions while each is away. Before a peer that keeps no tasks leaves, all running tasks must end. If one runs for long, run `allot restart HOST --task-wait 0s` for the peer that is `granted`. It then exits within its `--grace`, and the other peers' tasks run on.

| Option | Effect |
| --- | --- |
| `--percent N` | At most this part of the slots, of the stable peers, and of the peers with each label or device is out at once. The default is 10, and one peer may always go. |

Peers count as out until they are back, and again if they die within a minute. One worker that then stays away is passed over, as workers vanish for reasons of their own. So a change that keeps peers from starting takes down only those that have had their turn. From level 6, a peer also counts if it tries to start commands in that minute, and cannot. The pool cannot tell that a change makes commands fail once they have started, so try it on a few machines first.

Whatever the percent, a stable peer waits until three other peers have each of its shards. It keeps its copies if it is back within ten minutes. It also waits while the pool needs it, as when another is down.

| Stage in `allot stops` | Meaning |
| --- | --- |
| `queued` | It works as usual until its turn. |
| `finishing` | It starts no tasks, and waits for those that it cannot keep. |
| `ready` | It waits until the pool can spare it. |
| `granted` | It hands over its shards and exits. It is too late to cancel, and `allot stops cancel` fails. |
| `away`, `overdue` | It has left. It is overdue after 2 minutes, or 30 after `allot stop`, and `allot status` then names it. |
| `failing` | Within a minute of its return it died, or could start no command. It counts as out until it has stayed up for a minute, and in the second case until it has run a command. It is overdue after 3 minutes. |
| `silent` | It was removed before it could stop, or has not confirmed the whole pool's stop within 3 s, and may still run. It holds up no other, and the command fails. If a removed one joins again within a day, it stops or restarts then, unless you cancel that. |

A request is refused if it names a peer that drains, or one that was already removed for silence. Until an upgrade to level 6 is finished, a request is dropped when its peer is removed. The command then fails, even for a worker that has drained, so ask again for any that come back.

1. Run `allot stop --all`. The pool starts no more tasks, though it still accepts them. Once the running ones have ended, all peers exit with 0, and the command returns. It fails if a peer was cut off meanwhile, and names that one. `--task-wait` limits that wait, and until then `allot stops cancel --all` calls the stop off. Tasks that it has ended by then run again, or are `lost` if they may run at most once.

If the pool cannot work without that peer, it starts no more tasks, and shows every peer as `cordoned`. The peer then serves until the running tasks or its grace have ended, so that their results are recorded.

Stopped peers keep some votes for a day, so that the pool can come back even if you must replace disks:

| The pool had | Disks that it can come back without | If you stop only some peers |
| --- | --- | --- |
| Four to seven peers | One | If three still run and one of those dies, start a stopped peer again. If their folders are gone too, run `allot recover`. |
| Eight or more | Two of the last eight that stopped | The pool works only while five run. |

## Membership in detail

These details held when the manual was shortened for 0.9.0.

A request to stop is part of the member's entry in the view (`PlannedStop`), so it outlasts the proposer and the operator's command. If the member is removed for silence, the view keeps its request among the gone for a day. An applicant says whether its process has been a member before. If so, it gets that request back, and otherwise it counts as restarted. So a cancel has only the view to change. It also marks each named member with its epoch, so that an earlier request that is still under way does nothing. A drain ends a request. Each draft hands out what it can (`StopGrants`), in two steps.

1. A **turn** cordons the member. Turns only cost capacity, and `StopBudget` bounds them. A peer that has left keeps its turn until it is back, an operator cancels it, or a day has passed and nobody else waits. One that is suspected or replaced within a minute of its return counts again, until one of its processes says that it has run for a minute. So does one that says in that minute that it can start no command, until it has run one.
2. A **grant** makes it a stopping peer, once it says that its tasks are over. A worker gets one at once. For a stable peer, `StopSafety` judges the pool as it is then.

Several stable peers may go at once if each of their shards is whole or steady and keeps three seats, and the other voters would be a majority even without their largest zone, or without any two. That majority is counted as if the peers that are away still voted. Otherwise a peer may go only alone, with every other stable member well and every shard whole or steady. No grant leaves a shard's history on two seats while a third is only restarting. It never goes if the others would be no majority of the seats, those of stopped peers included. One of the last three may go only if no other has died or stopped in the last day. `Headcount` does these sums for every grant, and for the risks in the status. A grant is taken back if another failure would halt the pool. A stable peer comes back on probation, so it owns no shard while its code is cold, and no grant relies on it until that ends.

A peer reports no run that it has ended for its stop, as its removal frees them all. If the stop is called off or its grant is taken back, it reports them after all, and works on.

To stop a **whole pool**, every member gets its turn at once. When all are ready, none is suspect and the shards are whole, one view grants them all. It removes nobody, and its members propose no other, so votes and shards stay where they were. They exit 5 s later. The first view after the restart ends the stop.
