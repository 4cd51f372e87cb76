# Jobs in a lane share slot-time

Jobs of one priority took turns by starts. Beside a job of 20 s tasks, a job of 300 tasks of 0.2 s soon held no slot: each one that it freed could go to a long task, and came back a hundred times later (others-3). It needs 10 s on half of a pool of 12 slots, and had not finished after 70 s.

| option | verdict |
| --- | --- |
| Order jobs by the slot-time that they have had | Only reasoned about. A long task's cost is known late, so its job would take every slot before it was charged for one. |
| Order them by the tasks that they run now | Only reasoned about. With more jobs than a shard has slots, most run none, and ties by turn favour long tasks again. |
| **By the tasks that they run, and then by the time that they have had** | Built, on each shard. A new job starts from the time that an always busy one would have had. |
| **And the decider prefers the shard whose next job runs fewer** | Built second. |

With the order on each shard alone, the short job has these parts of an even share over 280 s, in simulation on 16 slots:

| short and long tasks | long jobs | part |
| --- | --- | --- |
| 0.2 and 20 s | 1 | 94% |
| 2 and 60 s | 1 | 105% |
| 0.2 and 20 s | 3 | 100% |
| 1 and 20 s | 15 | 114% |

We took that for the whole mend, but on real peers only 277 of the 300 tasks had ended after 70 s. A job runs out on one shard before another. The decider went on giving the shards turns, so the short job's last slots went to shards that had only long tasks. Our first story sent both jobs at once, and did not show it. One in which the long job first fills the pool did: the last short task started after 60 to 90 s on three seeds of six. With the decider's rule it starts within 35 s on all six, of which 20 s are the wait for the first long tasks. That rule acts only between shards whose next jobs differ, so a lane of one job is scheduled as before.

Tasks of different shapes still take turns by starts, as the rules for wide tasks rest on those turns. A job that is on only one shard gets as much as another has on each of its shards.

## The exact order within a lane

These details held when the manual was shortened for 0.9.0.

A higher `priority` goes first, on all the lane's shards. In a lane that starts over 20 tasks a second, each slot may start one or two more of a lower priority before all shards have heard.

Jobs of equal priority share the lane's slots. The job that runs the fewest tasks goes next, and among equals the one that has had the least slot-time. So a job of long tasks does not crowd out a job of short ones. Tasks of different sizes or needs take turns by starts, and one that finds no room lets the others pass for a while.

Each shard keeps that order for its own tasks, among about its first 1,000 jobs, and later jobs follow by age. So a lane is only roughly first come, first served, and the place in line that `allot why` gives is an estimate. For an exact order, give the lane `shards: 1`, or give the job a limit.

Such tasks come whole, so their lanes take turns, and keep up to 300 s of lag. A lane that is due 2.5 GPUs holds 3 while it is behind, and 2 while it is ahead. A lane that has kept others waiting with such a loan borrows no more until it has gone without as much, and `allot why` says so.

A wide task that its lane can pay for, and that fits nowhere, **reserves** the peer that should clear soonest. Others may use that room if they will be out of the way in time, or if their lane is clearly worse off. A lane that keeps sending tasks which take most of a GPU peer keeps the peers that it has cleared on standby, within its sure share.
