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
