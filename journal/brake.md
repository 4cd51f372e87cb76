# The brake: shares when owners on separate machines run out of CPU

**Problem.** [Holding back congested holders](congestion.md) gave 2 to 3% on one machine, where every owner is equally short. On 10 to 40 one-core machines shares were [42 to 51% off](packets.md).

**Method.** The 60 lanes of `short-tasks.json` on 20 one-core [machines](real-machines.md), 1,600 slots each, judged from the run records. The slots could run ten times what the peers can.
Each figure is one run on a new pool, and throughput varied twofold within a run. Windows under 10 minutes mostly show how far the lags moved.

## Three causes

| Cause | How we knew |
| --- | --- |
| Only a holder that was itself congested was held back, and idle slots counted as due. | The heaviest lane was 29% under, with tasks waiting, and all of `batch` was 11 to 25% over. |
| A follower of the feed got one piece of 64 KiB decoded for each turn, and turns were long. | Of 96,000 unfinished tasks only 30,000 were at the scheduler. The lanes of the two busiest followers had next to none. |
| A lane could have only 250 tasks on their way into a shard, however slow its commits. | With the first two mended, the heaviest lane had 1,600 of its 12,300 tasks at the scheduler, and submissions took 7 s. |

The last is the [guard against floods](noisy-neighbours.md). It may be why later code was once 20 to 30% slower on these machines.

## Options

| Design | Window | Worst error | Tasks a second |
| --- | --- | --- | --- |
| 0.2.0 (`9422e05`) | 40 s; 60 s | 29; 28% | 59,400; 55,800 |
| Brake every lane that leads a congested one | 40 s | 11% | 48,000 |
| That, and decode a whole page at once | 40 s | 22% | 63,700 |
| That, but decode off the protocol thread | 80 s | 6.2% | 52,700 |
| That, with lags scaled to all the pool's slots, by its recent peak; e-fold 1.5 s, 3 s | 60 s | 3.5, 2.5% | 40,500, 44,700 |
| That, and intake that grows with transit (`9c6c25b`) | 60 s | 6.5% | 59,900 |
| 0.2.0 | 10 min | 33% | 42,200 |
| The brake with a floor (`2f9d2c9`) | 10 min | **8.9%** | 40,900 |
| That, and [fewer swaps](swaps-under-strain.md); no swaps | 10 min | 4.2; 4.8% | 55,200; 57,100 |
| **Lags in real slot-time, and fewer swaps** (`4680fe9`), two pools | 10 min | **5.8**, 3.0% | 53,600, 51,000 |
| The same on 10 machines | 10 min | 3.8% | 30,000 |
| With [small lanes rounded together](small-lanes.md) (`112b453`), three pools | 10 min | 1.6, 1.5, 3.0% | 67,200, 61,700, 58,900 |

Rows that name no commit were working copies. Five more runs were spoilt by our script, which deleted records or replaced the pool too soon.

The brake is the rule of multi-queue fair queueing, that no queue may lead the slowest by much, made smooth: claims fall exponentially with the lead. So the lead settles wherever service is in
proportion, with no lasting error, and the loop's gain does not depend on how overloaded the pool is.

Only reasoned about:

- **A window of slots at each worker**, as in TCP Vegas. A worker cannot tell which owner is slow.
- **Moving shards by load.** It would raise throughput, but cannot give shares by itself, as no placement divides one lane's four shards. Moves also [feed on themselves](swaps-under-strain.md). It is still not built.

## Wrong guesses

- **That owners' reports could count the capacity.** Under congestion most slots are between owners, and the count swung from 1,800 to 43,000 of 32,000, and every lag with it.
- **That lags could be kept as parts of the capacity.** A lag from a slow minute was then repaid in a fast one, up to eight times over. They are now in real slot-time, and scaled only when read.
- **That the pool's slots were then the capacity.** Workers ask for short tasks ahead, so one busy lane can claim more than there are. Its holders would then all seem to borrow, and pass slots among themselves.
  We saw it only as a loss in `one-lane.json`: 47,400 to 51,200 tasks a second in five runs, against 53,300 to 57,600 for 0.2.0. We blamed the wider intake and the feed's pacing, and undoing either changed nothing.
  The capacity is now the larger of the slots and the smoothed claims (`112b453`). Medians of six runs on ten cores: 0.2.0 51,900, before 47,100, after 51,600.
- **That an earlier trial had cleared the feed.** One follower for each lane had changed nothing in throughput, but nobody had looked at shares.
- **That a simulator with a cost for each byte would do.** It takes each message as a turn of its own, so nothing batches, and a run took as long as a real one. `BusyOwnersTest` charges only for starts.

## What it costs

A slow owner now slows every lane of short tasks, where it slowed only its own. In a simulated pool of 12 with one owner that could start 100 tasks a second, utilisation fell from 74 and 79% to 47 and 59%,
at least partly because the relieved owner was swapped out later. The promise is of shares, so we pay that. Three guards bound it: the brake leaves half of recent service, needs congestion in the very lane that it waits for,
and spares tasks that are ten times longer. So a lane of long tasks does run over its share while another's owners are saturated.

## A lane that takes everything at once

One run of `4680fe9` broke the promise: a lane due 5.7 slots got 5.8% too much, and the other 59 were within 3.5%. That pool had stalled for 10 s, and we blamed the stall.

The black-box check then caught a lane due 50 slots running 4,000, twice in ten minutes, which put it 4.1% over. The run records showed how. The lane had fallen behind, and a lane that did not lead had no limit, so it took every idle slot.
In the next second it took them again, and all other lanes fell to a quarter of their pace. Our reading, from the code: its claims were metered while still in transit, which overflowed the bound on its debt,
and the correction of the meter then counted as credit. So the lane that was furthest ahead seemed furthest behind. The 5.8% may have been the same; its records are gone.

A fixed limit would starve a small lane at a slow owner, which needs many claims in transit. So a level lane may now double its claims from one report to the next (`7cfe25d`).

| `blackbox/run`, three pools side by side | `542dd23` | `7cfe25d` |
| --- | --- | --- |
| `uneven-cpus-ten-minutes`: worst share error | 4.1%, one run | 0.4, 0.4, 0.7% |
| `uneven-cpus`, a window of 60 s | **19.9, 14.7**, 2.1% | 1.7, 1.6, **6.6%** |
| The same: slots in use | 1,730, 1,740, 2,130 | 1,840, 1,910, 2,440 |

On 20 separate machines `7cfe25d` was 2.3 and 1.4% off over ten minutes, at 52,600 tasks a second. Those were other machines than the last row's above, so a cost in throughput is neither shown nor ruled out.

The 6.6% fails that scenario, which asks more than the promise does. The lane had been held at a lead of about 3 s while the peers were cold, and repaid it inside the window. The brake needs such a lead, so a short window can still be off.

A review of the code found two more false signals, which `542dd23` mends: a report from 0.2.0 read as serving nothing, and suspecting a worker read as minutes of negative service.
