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

`/readyz` no longer guesses whether the pool can spare a voter. It still waits for shards' copies, which is a fact. The seats that stopped peers keep remain, as SIGTERM still asks for no leave.

## Measurements

MEASUREMENTS

## What went wrong

- A story killed a second peer at fixed times around the grant, and found the first one gone. In the simulator a handover is over in milliseconds, so both deaths seem to have come after it. The story now strikes at the event. A failure after a peer has left is an ordinary second failure, which a pool of four does not survive.
- `allot stop` first learnt from the other peers that its peer had left. In the black box, where each serves clients on loopback only, it reached none, and failed with a refused connection after a good stop. The peer now stays for 5 s to answer for itself.
- I expected to simulate 4,000 peers of 8 slots through a whole roll. That runs at about half of real time, with a flat profile, so it needs over two hours of a core. It was not run.
