# Trying the deciders and eviction

A model that wrote neither tried both on real peers: four stable ones and a worker, with 4 slots each and two GPUs on two of them. Up to three such pools shared five cores. Commands logged their own starts, SIGTERMs, ends and devices. Each case ran once, on the code of the switch.

## What held

- Three storms sent 978 tasks of ten kinds to five lanes. Two had kills, pauses and splits of 2 to 20 s. Every task ran, each success had a run that reached its end, and the ledger added up. No device was shared. Leaving out the runs on a peer during its fault, none was signalled without its opt-in, and a cap, `--max-running` and the slots of tasks that cannot be slowed were never exceeded.
- A lane took three GPUs back four times in a row, in 0.9 to 1.0 s. Room under a cap came back three times, in 3.4 to 3.6 s.
- A cancel, a requeue, and SIGKILL or SIGTERM to the peer in a grace period gave no false success, though the commands exited with 0. An eviction used no retry, and each attempt's `--stdout` was kept. A task that is cancelled then is charged, like any cancelled task.
- `--at-most-once` and a child's `preemptible: false` kept tasks from eviction in a preemptible group.
- Reservations ended with a cancel, and moved on after a cordon. Priorities held across shapes. Caps held as they were changed under load.
- In the simulator, 200 drawn mixes of up to 16 lanes under nested caps all started every task.

## What was mended

| Find | Cause | Mend |
| --- | --- | --- |
| A whole-machine task within its sure share waited 862 s, in the simulator, behind tasks of 1 s of which one in twenty took 60 s. | They were brief on average, so they backfilled its reservation, and each long one put the forecast back. | The first wrong guess ends the backfilling. It now starts within 90 s. |
| With 400 tasks that each had a memory limit of their own, another lane's submission took 9 s. In 0.6.0 it took under a second. | Each count compared every shape with every other, and all shapes asked for prices at once. | See below. |
| A lane that fitted one peer of 4 slots cost a sleeping lane 15 evictions in 15 s, of which 11 started again at once. | A lane shed its youngest runs, wherever they were. | It sheds only on peers that a backlogged lane bids for. |
| One victim that used 25 s of its grace period kept two free slots of its peer idle throughout. | A peer that evicts was closed to other lanes. | It gives out the slots and memory that the lane in need will not take. |
| `why` told tasks with no device that devices held them up. So does 0.6.0. | A lane gossiped one obstacle. | It gossips one for each of four shapes. |

The simulator took these times to run tasks of distinct shapes:

| Shapes | Before | With maps by shape, and a quick test for a full cap | Also only eight new searches at once |
| --- | --- | --- | --- |
| 150, under a cap | 8.7 s | 3.0 s | 0.5 s |
| 380 | 5.1 s | 1.9 s | 0.7 s |
| 380, under a cap | not run | 38.7 s | 1.9 s |

The last two columns also include f089e12e, which made caps cheaper to count.

## What stays open

A task of 4 slots that waited for GPUs kept all of its group's cap of 4. A sibling got 0.96 slots in the simulator, and 0.6.0 was no better on real peers. With `--no-suspend`, such a task keeps 4 of its lane's 5 sure slots: 15 narrow tasks started in 15 s, where 0.6.0 started 24 in 6 s. To lend that room, the wide task would have to keep its peer while the limit is full. `BlockedTasksStoriesTest` has both cases.

A wrong guess: eight blocked shapes would hide a lane's plain tasks, as only four bids are gossiped. On real peers that lane started 162 sleeping commands to an equal lane's 210, but with synthetic tasks in the simulator it had its share. The gap was not traced. Nor was one window of 4 s in which a lane used 1 slot of a new cap of 2, just after it was unpaused and given more shards.

## The checkers and the replaced tests

`RunCheck` and `second_start_needs_loss` excused the repeat of any preemptible run that had been stopped, even by its time limit. Both now excuse no more repeats than the result counts evictions. Each has a new planted mistake that it catches.

The switch had replaced the test that a wrong guess ends backfilling with a weaker one. That led to the first find above, and a story now tests it. The other ports keep their limits. `PlacementTest` lost a test of a mechanism that is gone, and the half in which a lane under its due does take a labelled peer. The EEVDF twin now copies two of the deciders' constants, so it is less independent.
