# Bulk work goes last

**The problem.** When sixty teams sent backlogs to an idle pool, a small lane waited up to 22 s. Beside ten times the capacity, its p99 was 2 to 4 s.
We blamed the stable peers, whose protocol thread served parsing, links and scheduling with no regard to lanes, and planned one weighted queue ahead of it all.

`blackbox/surge` has both workloads. All runs are single ones, on four cores of a crowded 32-core VM whose load was 20 to 130. Three stable peers shared three cores.
The clients and five workers shared the fourth, so a worker had about an eighth of a core. Runs of one build differ by up to a factor of three, so only large differences mean anything.
Working copies had no AOT cache, and 0.8.0 had one. A wait is from sending a 1 ms task to its result: median, p99 and longest, in ms.

## Where the task waited

**In the surge it waited at the workers.** Acknowledgements took 2.5 s at most, and starts 19 s. Of a worker's thread, 45% went to prices. A price takes work for each running task,
sixty deciders asked for them, and each asked again after 0.5 s without an answer. So the worker answered questions that had lapsed, while orders and pings waited behind them in its socket.
With that mended, 46% went to admitting backlogs' tasks, which also takes work for each running task.

**Under overload it waited behind other lanes' claims.** With no submissions left and only a backlog of 10 ms tasks to finish, 0.8.0 still gave a median of 559 ms.
Each turn read all the orders and reports of 3,000 slots, and a task needs about eight turns on several peers. The HTTP thread also took a fifth of a core, half of it to parse what was then refused.

## What was built

`BulkLine` gives the steps of `Loop.inBulk` 1 ms of each turn, by start-time fair queueing on the time that they took. It needs only a timer of no delay, so the simulator runs the same class.
What is urgent needs no queue of its own: it is whatever is not bulk work.

| Surge, each row with those above | New pool | Warm pool | Backlogs at 90% after 10 s: new; warm |
| --- | --- | --- | --- |
| 0.8.0, workers of 640 slots, under JFR | 8,670, 18,656, 19,380 | 102, 3,619, 3,908 | 7; 48 |
| Prices, submissions and admissions as bulk work | 1,923, 7,908, 8,517 | 441, 1,465, 1,813 | 22; 48 |
| The same on workers of 320 slots with only the C1 compiler, under JFR | 1,318, 3,060, 4,320 | | 26 |
| Backlogs' orders as bulk work on large workers | 726, 1,748, 2,010 | | 41, and ten had nothing |
| Pieces of 100 tasks, not 250 | 682, 4,613, 6,335 | | 19, and the least had 52% |

With pieces of 250, one round of sixty lanes took longer than the second for which `Intake` holds a call. We think that is why ten lanes had nothing. With 100, each had tasks accepted from its first request.

| Ten times the capacity | Wait | Results a second |
| --- | --- | --- |
| 0.8.0 | 811, 4,079, 4,638 | 11,400 |
| Bulk work with no `AdmissionRate`, after a shorter warm-up | 682, 3,594, 3,699; and 504, 1,162, 1,232 | 9,600; 10,000 |
| The same with slices of 4 ms | 978, 3,124, 3,153 | 4,900 |
| Slices of 1 ms, the full warm-up, and a flooded lane refused unread until one of its requests ends | 322, 854, 914 | 20,100 |
| Pieces of 100 | 287, 696, 814 | 14,300 |

We did not have the time to measure each change alone, or to repeat runs.

## As it was committed

| One run each, with AOT caches | 0.8.0 | Now | Aim |
| --- | --- | --- | --- |
| Surge, longest wait: new; warm | 19,380; 3,908, on the larger workers of the first table | 2,851; 646 | 1,000 |
| Backlogs at 90% after 10 s: new; warm | 7; 48, likewise | 33; 52 | 60 |
| Ten times the capacity: median, p99 | 696, 2,328 | 350, 869 | p99 250 |
| The same: results a second | 15,100 | **10,100** | No loss |
| 20,000 offered a second: results | 19,600 | **9,600** | No loss |
| `short-tasks.json` on 3 peers for 30 s: tasks a second, worst share | 14,290, 18.7% | 12,871, 10.5% | No loss |

**The rate has probably fallen where the cores are full.** The two overload runs were seven minutes apart, and in the slower one compilers still took a third to a half of each core.
But at 20,000 offered, warmed working copies finished 16,600 and 17,500, where 0.8.0 finished 19,600 and 23,500. Short turns and small pieces make smaller batches. Pieces of 250 after a lane's first are the next thing to try.

No stable peer was passed over in any run, 0.8.0's included, so these pools cannot show whether a busy peer still looks silent. `main-job` was not run.
In the new pool one request took 19 s to answer, and some backlog ran nothing after 10 s. Cancelling the 120 jobs one by one took over five minutes in this run, against about 45 s in a working copy. Neither was traced.

## Orders and reports

A worker gives back a claim that a later one has overtaken, so one sender's messages about one shard keep their order. A message that cannot wait takes the earlier ones along.
We reasoned against a line for each shard: [the brake](brake.md) steers shares by the claims that a lane has in transit, which works only if service is in order of arrival.

## Wrong guesses

- **That the line could replace `AdmissionRate`.** The commit "Run submissions, prices and churning claims as bulk work, with no rate of admission" gave claims eight times the weight of new tasks.
  In `OverloadStoriesTest`, results fell from about 10,000 a second to 2,082, and lanes at 3:1 got 3.9:1. Claims spend most of their time on round trips, so their line is often empty.
  A line that wastes no time hands that to new tasks, whose commits lengthen the round trips. So the rate stays. As turns are now short, a loop that is 90% busy also counts as saturated. The quiet lanes' burst did go.
- **That it could replace `FairGate` and `OwnerGates`.** They bound the bytes of answers that are on their way from other peers, which a share of the loop's time does not. They stay, and so does the pacing of polls, whose cost is at the owners.
- **That a flooded lane's pause of 50 ms for each 1,000 tasks kept parsing down.** It let each peer parse 20,000 tasks a second for each lane.

## A priority that was passed

Smaller steps changed the history of `LaneOrderStoriesTest`, and it failed. It failed on 9 of 30 seeds without them too. A shard within its budget reported only at its next tick,
so for up to 250 ms the lane's other shards refilled their slots with lower priorities. It now reports a higher priority at once, and 30 of 30 pass.

## A second trial, on quiet cores

A model that had not written the change timed it on a 32-core VM that ran nothing else. Several pools ran at once, each on cores of its own, and one build still varied by up to a factor of two.
The sections above describe the first design. Two of its parts are now gone.

**A slice of 1 ms starved submissions.** A saturated loop's turns are many times as long, and claims had eight times the weight of new tasks. So tasks waited before the scheduler, not in it, and shares were lost.
The builder's pool, at a third of the rate, had not shown it. These are three runs each of `short-tasks.json`, on four peers and ten cores, with a window of 15 s.

| | Thousands of tasks a second | Worst share error, % | p99 to accept, s |
| --- | --- | --- | --- |
| 0.8.0 | 33, 46, 47 | 9, 5, 5 | 0.8 to 1.2 |
| The first design | **21, 30, 31** | **44, 17, 11** | **4.6 to 9.4** |
| That, with a loop at 90% not counted as saturated | 22, 30, 31 | 62, 31, 12 | 5.1 to 8.2 |
| The first design, with claims at weight 1 | 23, 23, 23 | 24, 48, 44 | 6.8 to 7.6 |
| The first design, with slices as long as the other work, and new tasks at weight 32 | 38, 37, 36 | 9, 7, 7 | 0.9 to 1.1 |
| That, with pieces of 250 and no rule of 90% | 39, 35, 40 | 10, 7, 6 | 0.8 to 0.9 |
| **Chosen:** such slices, claims read as they come, no rule of 90% | 38, 31, 36 | 7, 10, 5 | 0.7 to 1.2 |
| That, with pieces and steps of 250 | 41, 32, 38 | 6, 12, 7 | 0.9 to 2.2 |
| Slices without end, and 0.8.0's pieces and steps | 29, 40, 36 | 9, 5, 6 | 0.5 to 1.1 |

On sixteen cores the first design's shares were 60 and 65% off, against 9 and 5%. We first suspected the rule of 90% and the claims' weight, and neither mattered.
The last row has next to no bulk work, and is still 12 to 22% under 0.8.0. That cost seems to lie in other changes of this release, and was not traced.

| `blackbox/surge`, three or four runs each | Longest wait in ms: new; warm | Backlogs at 90% after 10 s: new; warm |
| --- | --- | --- |
| 0.8.0, twelve cores | 2,322 to 4,377; 1,745 to 4,181 | 31 to 45; 43 to 55 |
| The first design, twelve cores | 358 to 466; 227 to 494 | 48 to 52; 52 to 55 |
| Longer slices, with claims as bulk work, ten cores | 1,030 to 1,867; 778 to 1,003 | 41 to 51; 54 to 56 |
| Longer slices, with only backlogs' orders as bulk work | 984 to 1,197; 890 to 979 | 48 to 51; 51 to 55 |
| **Chosen**, ten cores | 1,161 to 1,629; 765 to 1,108 | 47 to 52; 53 to 54 |

| Three peers on three cores | Thousands of results a second, of 30 offered; of 300 | The small lane's p99 at 300, ms |
| --- | --- | --- |
| 0.8.0, fifteen runs in a slower hour | 12 to 31; 1 to 13 | 1,629 to 21,010 |
| The first design, three runs in that hour | 15 to 20; 13 to 19 | 590 to 883 |
| 0.8.0, five runs | 21 to 36; 17 to 28 | 866 to 2,063 |
| Longer slices, with claims as bulk work, five runs | 11 to 33; 15 to 27 | 903 to 1,356 |
| **Chosen**, four runs | 13 to 34; 15 to 21 | 943 to 2,846 |

So the short slice was what shortened the waits, and we gave much of that back, as shares are a promise and these waits are a target. **All three targets are missed.**
With longer slices, holding back claims gained little more than the noise. It also let prices, evictions and offers pass the orders and reports before them.
The commit "Read orders and reports as they come" removes it. Pieces stay at 100, as 250 gained about 5%, and had starved lanes on crowded cores.
The next thing to try is a short slice that grows only while submissions wait long.

Cancelling the 120 jobs took about 10 s in every run, so the five minutes did not recur. No request took over 7 s. `main-job.json` on twelve peers started tasks as fast as 0.8.0 did, in two runs.
Beside a flood in their own lane, the command line and the Python client of both releases sent 24 jobs of up to 12,000 tasks, and each was whole, with no duplicate.

## What is left

- On the saturated cores a protocol thread ran for 45% of the time, and waited for a core for as long. Turns of 11 to 38 ms, and young collections of 25 to 60 ms, make up the wait. We did not try peers with cores to spare.
- A worker's admissions, speeds and prices still take work for each of its tasks.
- The checks of a token against a whole request are one step. A request that mixes lanes has the weight of its first task's lane.

## Links and bulk work in detail

These details held when the manual was shortened for 0.9.0.

Claims in transit are ahead of an urgent task at every hop. So an owner whose thread is over 85% busy lets each lane have only as many as end in 100 ms (`OwnCpu`).

| Bulk work | Its line |
| --- | --- |
| Checking and sending large submissions | `SendLines`: one for each lane. A request that cannot begin within 0.5 s is refused. `Resends` finishes a lane's only request. |
| Storing them | `Intake`: one for each lane, no faster than tasks finish if the loop is saturated. |
| Questions for a worker's price | `PriceQuestions`: only the latest for each lane and shape. |
