# Timing 0.9.0

`./allot bench workloads/NAME.json --json` ran uncut on virtual machines with 32 AMD EPYC cores, which ran nothing else. Their hosts had other tenants. The last 90 s of `main-job` count, and the last 40 s of `short-tasks`. Such windows are too short for the judge's verdict on shares. Every run is here, in order.

The build was 0531d5298, which has [the limit on first comers](surges.md). Later commits were not timed. [Real commands](young-peers-rate.md) were timed apart.

## Beside 0.8.0

The two builds ran in turn, three times each, with no warm-up. No run had a violation, a lost task, a second result, a double charge, a repeated start or a removed peer.

| | 03058b86 (0.8.0) | 0531d5298 |
| --- | --- | --- |
| **`main-job`**: median start wait, ms | 7.1, 6.1, 6.0 | 6.5, 6.3, 6.4 |
| Its p99 | 30.7, 16.0, 13.6 | 14.2, 12.9, 12.5 |
| The longest | 148, 51, 60 | 54, 17, 20 |
| Slots busy, % | 99.9 in each | 99.9 in each |
| The worst share error, % | -1.9, -2.4, -2.3 | -2.9, +0.9, -3.0 |
| That lane's due, in slots | 19, 10, 9 | 28, 16, 9 |
| Among lanes due 20 slots, % | 1.1, 2.2, 1.3 | 2.9, 0.6, 0.8 |
| CPU for a task, ms | 19.0, 18.6, 19.5 | 18.6, 18.5, 18.6 |
| The median peer's memory, MB | 264, 258, 260 | 263, 265, 265 |
| The largest peer's | 283, 286, 285 | 289, 280, 285 |
| **`short-tasks`**: thousands a second | 79.7, 83.8, 88.9 | **69.5, 71.9, 72.2** |
| CPU for a task, µs | 195, 183, 178 | **204, 200, 197** |
| The worst share error, %, always of a lane due 20 slots | -8.8, +5.0, +4.6 | +5.6, -3.2, -3.8 |
| Tasks that were never accepted, of 4 to 5 million | 0, 0, 0 | **51**, 0, **291** |
| The median peer's memory, MB | 703, 745, 705 | **774, 783, 808** |
| The largest peer's | 755, 792, 758 | 837, 826, 858 |
| Seconds that the cores waited for the host, in both | 858, 389, 123 | 328, 169, 58 |

**`short-tasks` is slower.** By medians it finishes 14% fewer tasks, each costs a tenth more CPU, and a peer has 11% more memory. The ranges do not overlap. [Four peers](young-peers-rate.md) had lost 5% while new and 15% after a minute, so eight are at the bad end of that. The host withheld more from 0.8.0 in every pair, so the true loss may be larger. It was 19% in the last pair, which was the quietest.

**Two runs left some tasks unaccepted.** In both, the last submission that failed got `lane_full`, as its lane was sent tasks faster than the pool could store them. That is a refusal, and every accepted task has its result. We did not trace when it happened, or why resending did not get those tasks in.

**`main-job` is level.** Its tail looks shorter, but the host's waits could explain that. In the two quieter pairs its median wait is 0.1 and 0.4 ms longer.

This host was slower than [the one that timed 0.8.0](checks-of-0.8.md#what-the-fixes-cost). There 0.8.0 finished 93,000 to 103,000 short tasks a second, and had a median wait of 5.1 to 5.6 ms. So compare the two columns here, and not the two releases' manuals.

## Beside the first working commit

`main-job` was to run three times for each build, on another machine. There was time for three runs in all: the old build, the new one, and the old one again. None had a violation, a lost task or a second result.

| | 5a4bc7f | 0531d5298 | 5a4bc7f |
| --- | --- | --- | --- |
| Seconds that the cores waited for the host | 2,810 | 1,349 | 294 |
| Median start wait, ms | 117 | 7.3 | 8.2 |
| Its p99 | 459 | 73 | 33 |
| Slots busy, % | 97.07 | 99.88 | 98.74 |
| The worst share error, % | -9.0 | -1.7 | -5.7 |
| That lane's due, in slots | 10 | 15 | 10 |
| Among lanes due 20 slots, % | 0.8 | 1.5 | 0.6 |
| CPU for a task, ms | 21.0 | 19.5 | 16.5 |
| The median peer's memory, MB | 174 | 283 | 176 |
| The largest peer's | 207 | 301 | 199 |

**These runs cannot compare the waits or the CPU.** In the first, the cores waited for the host twice as long as they ran. On [a quiet host](timing-0.7.md#beside-the-first-working-commit), 5a4bc7f had a median of 5.3 ms and a p99 of 12, so its 117 ms shows no gain of ours.

The other figures agree with that earlier comparison. The release keeps a further 1% of the slots busy, and a peer has 60% more memory here. Its small lanes are closer to their shares, and its large ones a little further off.

## The guard of shares

Seeds 960001 to 960500 ran on f954864c5. The mended judge fails 30, which is exactly the 6% allowed, and the old one 33. The slots were 92.3% busy. By the mended judge, 23 have a lane over 5% off, 4 idle slots that work fitted, and 2 slow a task within its sure share. Seed 960186 suspends a task for 178 s, and 960421 fails only when tasks are credited as they end. The twin was not run, and no failure was traced.

## Figures of earlier builds

These stood in the manual until 0.9.0, and were not measured again.

### `short-tasks` on more peers

On 80 separate machines with 400 slots each and noisy hosts, an earlier build finished 258,000 and 304,000 of `short-tasks` a second, in two runs of a minute. Those are the peers' own counts, and results were not checked. The slots would allow 640,000, and the target of 500,000 is **missed**.

### Random workloads

Random workloads come from `./allot swarm --shares --seeds FIRST..LAST`. No rule was tuned on these seeds. The *twin* is a central model of the scheduler. The target is that 1% fail: **missed**.

| Of seeds 90001 to 90478 | allot | The twin |
| --- | --- | --- |
| Fail | **32 (6.7%)** | 24 (5.0%) |
| Fail by 0.6.0's judge | 28 (5.9%) | 23 (4.8%) |
| Have a lane over 5% off | 17 | 15 |
| Have a backlogged lane under half its due | 9 | 6 |
| Pause a task for over 60 s, which the twin does not model | 0 | |

That table is of 0.7.0. With 0.8.0, **21 of seeds 940001 to 940200 fail**, and 5 have a backlogged lane under half its due. Those seeds chose no rule either.

### Restarts that wait for tasks

These are single simulated runs of `allot restart --all` on a full pool, with tasks of 50 ms to 10 minutes, and 8 s from a peer's exit to its start. No task was killed, started twice or refused. The target is four hours for 4,000 peers of 8 slots, with 90% of the slots busy. That pool itself takes hours to simulate, and is **not measured**. [The journal](leave-to-stop.md) has the method, and the runs on real peers.

| Pool | Time | Slots busy | In the worst second |
| --- | --- | --- | --- |
| 400 stable peers of 8 slots | 68 minutes | 94.4% | 92.8% |
| 9 stable peers, and 4,000 workers of 1 slot | 34 minutes | 99.6% | 99.0% |

### Large jobs

These are the first rounds of three runs with `--parts bulk --tasks 500000 --slots 256`, on 16 quiet cores. The target is a third of 0.6.0's time, and is **missed**.

| With 500,000 tasks | Time | As a part of 0.6.0's, by medians |
| --- | --- | --- |
| `submit --array` | 18 to 20 s | 0.67 |
| `queue` | 7.8 to 9.5 s | 0.47 |
| `job tasks` | 8.5 to 9.3 s | 0.48 |
| `job logs` | 9.1 to 10.2 s | 0.61 |

### Failover

With 150 **simulated** peers, the worst lane's p99 is at most 170 ms in the 5 s after 5% go silent, or a zone does, or it flaps. Slow disks in a zone leave it at 9 ms. With two lossy machines the longest wait is 0.5 to 1.2 s. `./allot sim-waits workloads/failover/*.json` measures these.
