# Do the checks have teeth?

A workload that passes proves little unless it fails without the code that it is meant to test. `Teeth` edits one source file of the peer,
compiles it apart, and runs the whole workload file on it. [Simulation](../docs/internals/simulation.md#checking-the-checks) has the command.

All figures are simulated: 400 peers, 12 minutes, the file's own seed, one run each. The twelve runs took 41 minutes on four threads of a crowded machine.

| Workload | Taken out | As shipped | Without it |
| --- | --- | --- | --- |
| `stale-demand` | Lag from cumulative counters: a lane's target is its gossiped rate | worst share error 2.5%, utilisation 98.8% | 26.6%; 25 of 39 lanes over 5% |
| `stale-demand` | Direct loan requests: wants travel only in the late gossip | 2.5%; p99 wait 15 ms; median time to share 0.2 s | 10.6%; 39 ms; 1.9 s |
| `stranded-budget` | Reclaim on removal | holdings back 15.5 s after the fault, 0.5 s after removal; error 0.1% | all 40 removed peers still held after 60 s (worst 636 s); error 14.2%; 23 results recorded from removed peers |
| `stranded-budget` | The fence: a woken worker's report is charged | spending equals the results' charges | 13 lanes spent more than their results were charged |
| `churn` | A leaving peer's wait for its tasks | no task starts twice; error 0.2% | 720 start twice |
| `churn` | Copying history before the old copy is dropped | all 1,719,085 tasks on three disks | 351,667 of 1,719,465 on fewer |
| `split` | Minting by decree: a shard that sees no view for 90 s mints for itself | no overspend | 300 audits over what was minted, and 111 pairs of audits from the two sides |
| `split` | Replacing replicas that are out of reach | utilisation 91.3%, of a possible 92.4%; every task ends | 11.0%; 9,077 tasks never end |

## Where they had none

- **Hollow replicas.** The guess was that an owner with no history would stop on a missing row. Instead `churn` passed, with every figure as good as before.
  Clients see only an owner's copy, and the load reads each result once, when it is new. `Teeth` now counts each task's key on the three disks at the end.
  That count has so far been run on `churn` only. `allot sim` and `allot bench` do not make it.
- **The audit believed the shards.** It merged their copies of the mint's counters, and called the sum "minted". A shard that made up units would have raised both sides alike.
  This was found by reading, while writing the edit for `split`. Minted now comes from the decrees alone.

## What the workloads also showed

- In `split` as shipped, one lane neither accepted nor started a task for 87 s. The cause is in [lost-shard.md](lost-shard.md).
- A run repeated after a clean leave is counted under `repeat_runs.left`, and is no violation, since the peer was removed. Only `Teeth` fails on it.

## Checks that were too kind

| Check | Was | Now | Outcome |
| --- | --- | --- | --- |
| A cancelled run's charge | No bound | At most its failed attempts, plus the time that its result shows | 42 of 300 seeds failed. The first tick after a claim also counted the time before it. The charge is now cut to the claim's age. |
| Holdings after a storm | Up to 60 s for tasks to end, then 60 s more for any deposit | Removed peers hold nothing 5 s after the pool is whole; nobody does 5 s after the last result | Seeds 1 to 4,000 pass. |
| May the pool need an operator? | By the smallest view of the whole storm | By the views from the storm's last one on | Seeds 1 to 4,000 pass. |
| Fencing, in a workload | A run could end 1 s after its peer's removal | No grace, beyond the clocks' measured uncertainty | The four workloads pass. |
| Fairness under gossip lag | Not judged, so `stale-demand` could not fail on shares | Judged up to 2 s of lag | Passes at 2.5%. |
| Backlogged in 95% of steps | | Kept | It judges more lanes than "throughout" would, so it is stricter than the promise. |

The bound on a cancelled run rests on the owner's own stamps. A bound from the worker's record would need the result to wait for the worker, and a cancel must not wait for a dead peer.

A shard fences a worker when the view reaches its owner. A worker that wakes in those milliseconds could get a result in, and the workload's judge would now report it. No run here did.

## What stories and reading found

| Found | Fix |
| --- | --- |
| One peer of four could not launch commands, and 4 of 12 tasks failed. On a full pool its slots are the only free ones, so it drew the same task three times. | A peer counts once against a task that it never launched. |
| With 1,500 finished jobs in a lane, the list had 1,000, and no sign of the rest. | The list is whole up to 10,000 on a shard, and refused beyond. |
| After a shard's 60 millionth queue, ids no longer parsed. Found by reading. | One more digit. |

The other stories passed as first written: expiry, fencing, running out of allowance, wide tasks, labels, caps, priorities, 3600:1 and usage.
