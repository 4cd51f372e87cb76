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

## How it is guarded

`StepMeter` finds the largest step of a simulated pool, by the bytes that it reads and writes. `StepSizeStoriesTest` builds a state at one size and at eight times that, and allows the largest step to double. The meter sees no CPU time that touches no row. One of these tests was first written at 16,000 lacking tasks, which is too few to fill a step, and was raised to 32,000.

## What is not bounded

- A step may be as large as its request. One job's opening can add up to a million waits.
- Overdue gaps are not merged, so each crash can add 500 entries to a job's record.
- A view, a count of running tasks and a cancel each visit all of a shard's claims.
- A lane's parked counts are one row, with the hosts of up to 100 shapes.
- Nothing makes a new row or message declare a bound, and the swarm has no meter.

## Seed 5200992

On 0.9.0 this seed fails with "a flood of messages", and no message breeds in it. All 23 stable peers were paused for 894 s, and the simulated network kept all that was sent to them. In the instant of their waking they sent 78,823 answers to workers' check-ins, and 28,640 dates. The rest of the 200,000 were mostly reads of the feed, probably the calls that its two followers had given up meanwhile. `FloodCheck` is unchanged.

## The meter in the swarm

`StepSizeCheck` fails a seed in which one step reads and writes over 20,000 rows. The most in 250 seeds was 3,165. A bound of 1 MiB was tried first, but steps reached 27 MB. Most of those in a sample came from the fault that sends many tasks of 260 KB, which one round grants and one commit writes together. So a step is still not bounded in bytes there.

No bounds are declared for the 380 collections in rows and messages. Each would have to be argued, and none was.
