# Steps of bounded size, in lanes' turns

## The problem

In 0.9.0 only new tasks passed admission and took fair turns. All other work on jobs ran at once, at whatever size a client had made it. The pool reads 60 ms of that as a sick peer, so one job could stall each owner of its shard in turn. Seven scripts showed it on four real peers. A sick pool cannot finish an upgrade, so its cure could need no new format.

## What was chosen

- **`LaneTurns`.** Calls about jobs, single letters and checks of gaps are bulk work under their lane. What ends work goes first. An opening that has waited for a second is refused, and a read or a letter whose caller has given up is dropped.
- **Commits pace a lane.** With 256 KiB on its way to the disks, a lane gets eight small steps for each commit, or one large.
- **One change for each key,** and a large row is decoded about once for each batch, and encoded at most twice.
- **Hashes in memory** find a lacking task's gap.
- **A few near queues** stand for a limited job.
- **Level 8** adds a line of letters for each lane, and pages of watchers, waits and successors.

## The options

| Question | Options | Why |
| --- | --- | --- |
| How is a lacking task found? | A row for each under its key, which was not built, or hashes of each gap in memory | Rows need level 8, so both ways would have had to be kept, in the code where earlier changes gave false successes. Hashes need no format, and mend a pool before its upgrade is finished. They cost a rewrite of one gap for each resend. |
| Is sharing the loop's time enough? | Turns alone, or turns paced by commits | With turns alone, other lanes' pipelines took a median of 0.6 to 0.8 s beside 400,000 verdicts. Writes cost three peers' time outside the turn. With pacing and lighter verdicts it was 0.12 s. |
| Should a costly lane rest? | For ten times its long step (9e22a6a1f), or not (5f3e660f3) | It was removed on reading, and not by a measurement. The rest also held back the read that begins a cancel. |
| How many requests may a job have under way? | Only 500 was tried. | 8,000 senders got 81,630 and 92,371 tasks in, and 86,508 with no job. |
| How are a limited job's queues bounded? | Parking them in order, which was not built, or a limit of 10,000 for each lane and shard | Parked queues need an index by job and place, and a new owner must find the jobs that have some. |

Other work shared the four cores in all these runs.

## Beside a full pool

Two lanes at 3:1 kept 500 slots full of sleeps of 2 to 6 s, and a worker was killed after 20 s. Each script ran once, on shared cores.

| Load | The smaller lane's part | A third lane's wait: median, p99, worst | The worker was removed after |
| --- | --- | --- | --- |
| 8,000 senders of one job | 25.1% | 0.03, 0.37 and 13.4 s | 13.3 s |
| 4,000 followers of 100 jobs | 25.2% | 0.04, 0.24 and 0.43 s | 13.7 s |

The wait of 13.4 s was probably that of a task on the killed worker. One stable peer was passed over in the second run.

## Each load on quiet cores

Each script had six cores of an otherwise idle machine, and five ran at a time. Another process sent ten tasks of 1 ms a second in its own lane, timed each from its first try to its result, and read the status every second. Waits during review-1's power cuts, and for 10 s after the last, are left out. The main job is a small stand-in: four backlogged lanes of weights 1 to 4, with sleeps of 0.5 to 3.5 s, on 800 to 3,000 slots. Each figure is from one run.

| Load | 0.9.0: worst wait | Now: p99 and worst | Beside the main job: worst wait | Its worst share was off by | Cancel: 0.9.0, now |
| --- | --- | --- | --- | --- | --- |
| brink-1, 40,000 followers of one item | 89 s | 0.16, 0.36 s | 0.44 s | 0.0% | 503, 1.4 s |
| brink-3, an array with 5,000 arguments | 63 s | 0.16, 0.20 s | 0.23 s | 0.3% | no peer left, 3.3 s |
| brink-4, 100,000 tasks resent | 0.23 s | 0.10, 0.20 s | 0.11 s | 0.1% | 0.0, 0.1 s |
| brink-6, 30,000 priorities, and a kill | 219 s | 0.22, 0.47 s | **1.50 s** | 0.6% | 503, 2.2 s |
| brink-7, 8,000 senders | 72 s | 0.09, 0.14 s | 0.23 s | 0.1% | 4.5, 0.1 s |
| review-1, gaps and power cuts | 6.0 s | 0.08, 0.15 s | 0.41 s | 1.8% | 0.1, 0.0 s |
| review-2, single resends | 12 s | 0.09, 0.16 s | **1.26 s** | 0.8% | 0.1, 0.0 s |
| review-3, 40,000 waits | 8.8 s | 0.26, 0.48 s | 0.35 s | 0.1% | 10, 2.6 s |
| review-4, 4,000 followers of 100 jobs | 3.2 s | 0.21, 0.31 s | 0.79 s | 0.9% | 4.2, 0.2 s |

Every script showed its bug on 0.9.0, and now holds. Without the main job no peer was passed over, and the pool was well within 8 s of each load's end. A close took at most 0.5 s. brink-7's senders got 96,984 tasks in, against 102,469 with no job, and 683 on 0.9.0. With no job, 0.9.0 took 131,538, in one run beside other loads. That difference was not traced.

Beside the main job, brink-6's restarted peer was passed over 5 s after its start, and the pool was well only after 36 s. That came in both runs on quiet cores. Neither that nor review-2's one slow task was traced.

In the midst of brink-7, review-2 and review-3, a killed worker was removed after 13 s, and a cancel took 0.5, 1.1 and 3.1 s. brink-7's close got a 503 after 1 s, while its senders went on.

### What the first round of these runs showed

- review-3's cancel took 6 to 7 s. [That has its own entry.](bugs/a-cancel-went-through-every-parked-queue.md)
- In review-2 a sound peer was passed over twice, and another lane waited 1.02 s. A lane could skip its line for 200 small requests a second, but each of these rewrote a gap of 10,000 tasks. A long step now counts as several (`LaneTurnsTest`).
- Beside the main job, a peer was also passed over once each in brink-7 and review-1, and the worst waits of brink-6 and review-1 were 2.55 and 1.49 s.
- All the controls held. They had four cores each, and in four of nine a peer was passed over.

### Other loads

These ran once or twice each, on four cores that other work shared.

| Load | Another lane's worst wait | Peers passed over |
| --- | --- | --- |
| 60,000 jobs expire, in 153 s | 0.92 s | 0 |
| 1,000 clients poll jobs and tasks every 4 s | 0.62 s | 0 |
| 1,000 tasks of 240 KB start and are cancelled | 1.01 and 0.41 s (0.9.0: 0.42) | 0 |
| 2,000 elements with 5,000 arguments are listed in 8 s, and rerun in 20 | 0.30 s | 0 |
| A shard with 40,000 running tasks loses its owner twice | 0.38 and 0.40 s (0.9.0: 1.87) | 1 in each run (0.9.0: 4) |

## How it is guarded

`StepMeter` finds the largest step of a simulated pool, by the bytes that it reads and writes. `StepSizeStoriesTest` builds a state at one size and at eight times that, and allows the largest step to double. The meter sees no CPU time that touches no row. One of these tests was first written at 16,000 lacking tasks, which is too few to fill a step, and was raised to 32,000.

## What is not bounded

- A step may be as large as its request.
- A tick, a count of running tasks, a cancel and the last step of an opening each visit all of a shard's claims in memory.
- A snapshot is finished in one step when a lane is removed, after a restore, and when one batch changes over 2 MiB of queues and claims.
- A lane's parked counts are one row, with the hosts of up to 100 shapes.
- A stop of the pool, and the cancel of a fleet's restart, change every member in one view.

## Seed 5200992

On 0.9.0 this seed fails with "a flood of messages", and no message breeds in it. All 23 stable peers were paused for 894 s, and the simulated network kept all that was sent to them. In the instant of their waking they sent 78,823 answers to workers' check-ins, and 28,640 dates. The rest of the 200,000 were mostly reads of the feed, probably the calls that its two followers had given up meanwhile. `FloodCheck` is unchanged.

## The meter in the swarm

`StepSizeCheck` fails a seed in which one step reads and writes over 20,000 rows or 8 MiB. A replica's patch is free of the second limit. Counting bytes showed [large tasks](bugs/large-tasks-made-large-steps.md) and [a peer's calls to itself](bugs/a-search-of-a-peers-own-shard-was-one-step.md).

## Declared bounds

`formats/bounds.txt` names what bounds each collection in a row or message. `LevelsTest` fails if one is missing, or if its constant is gone. Annotations that the codec checks were not built, as most bounds are in bytes, or are enforced on another record. So the table was made by reading, mostly from the constants' names and uses, and no test shows that a constant holds. Some collections grow with the pool's machines or slots, and the table says so. Making it showed [one without a bound](bugs/cut-off-requests-grew-a-jobs-record.md).
