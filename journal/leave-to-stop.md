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
