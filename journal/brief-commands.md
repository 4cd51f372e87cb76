# Brief commands

**Problem.** 0.3.0 ran 1,900 `/bin/true` a second on 16 cores. Valkey with three synced copies and a bare C worker, which is near the floor, runs about 11,000, at 1.1 to 1.2 ms of CPU each.
With [the new launcher](launching-commands.md) a command costs 1.0 ms outside the peers, as it does there. So 0.8 of Valkey leaves the peers about 0.45 ms, and at `b31bf74` they took 1.05.

On a crowded machine their part was: the launcher's threads 0.45 ms, the optimising compiler 0.38, the protocol thread 0.32 and syncs 0.11. No method stood out in any.

## Figures

Four peers of 16 slots on 16 quiet cores, one lane, 5,000 commands to warm up and then bursts of 30,000. Old and new ran in turn.
*New* has `00b56cb`, `5ce61c4`, `7628c04`, `97aa1d3` and others' work on the codec, but not `44fae81`.

| | Valkey | `b31bf74` | new |
| --- | --- | --- | --- |
| First burst, a second | 10,532, 11,499, 10,794 | 7,333, 7,629, 7,071 | 7,809, 8,621, 8,133 |
| The peers' CPU for each, ms | | 1.05, 1.04, 1.12 | 0.95, 0.86, 0.90 |
| Fourth or fifth burst, one run | | 8,710, 9,075 | 9,378 |
| Slots busy with 50 ms commands, just after | 95.9% | 86%; 23% with C1 alone | 95.7, 96.2, 96.1% |
| Idle start wait after that, median | 1.9 ms | 404 ms, longest 6.4 s | 5.0, 4.6, 5.2 ms |

That is 1.11 times `b31bf74`, and 4.2 times the figure of 0.3.0 from an earlier day. The first working commit, Ray and Dask were not run.

Three changes were timed only together, so none has a gain of its own, and much of the 11% may be the codec's: without that, they were level on a first burst (7,196 against 7,454) and 1 to 15% ahead on later ones.

- **Results are gathered** for up to 10 ms while a worker has tasks in hand. Before, nearly each had its own report and commit.
- **One `statx` shows that a scratch folder is untouched.** Listing it and parsing attributes' names was a sixth of the launcher's CPU.
- **The training run has 5,000 commands**, not 100.

| Tried, in one or two runs | a second | |
| --- | --- | --- |
| Peers at nice 19 too, level with their tasks | 7,957 and 8,125, against 7,726 and 8,323 | So nice 19 for brief commands costs nothing that shows. |
| C1 alone | 8,157 against 7,454 | It loses a third on [sleeping tasks](jvm-flags.md). |
| `-XX:InlineSmallCode=500 -XX:FreqInlineSize=80` | 8,754 rising to 10,077, against 7,726 or 8,621 rising to 9,378 | No-ops fell 5%, and a long busy run was not tried. It is the most promising next step. |

## Rationing that protected nobody

The scheduler [stops loans](taking-slots-back.md#short-of-cpu) for 10 s when the peers' CPU holds a lane up. After a flood of brief commands its fading sums still showed congestion when the mean task had become long enough to count.
We inferred that a lane alone was then rationed against itself. A simulated flood left 92% of slots busy, and 99.8% once rationing needed a second lane.

With two lanes, a new pool's first burst then ran at 1,939 a second and the next at 7,280. It took just over 10 s, so rationing now begins only after 2 s of congestion (`44fae81`). That was not measured on quiet cores.
On three seeds, `short-of-cpu` went from 40, 41 and 45% utilisation to 38, 40 and 45%, and from share errors of 0.2 to 0.8% to between 0.7 and 1.1%.

**A wrong guess** (`97aa1d3`): workers hold tasks for 20 ms on purpose, so we added that to the threshold of congestion. `BusyOwnersTest` was then up to 22% off over six seeds, against 0.8%.
The higher threshold now only begins rationing, and the worst seed is 2.3% off.

## Not solved

- **Two lanes of brief commands on a crowded machine are still very slow.** At a load of about 100 on 32 cores, `allot bench-commands` gave 485 to 3,849 a second, and waits of up to 650 ms on the idle pool afterwards. One lane ran 3,383.
  There a command lasts over 25 ms and the queues are real, so we suspect rationing again, which does not end when the pool falls idle. One lane also had one idle wait of 745 ms, which that cannot explain.
- **The idle start wait** is 2.7 times Valkey's. The launcher is 2% of the peers' CPU for single commands, and the protocol threads half.
- With cgroup v1, writing to join three groups seems to cost about a tenth of a command's kernel time.

## Before 0.5.0

The same tests ran on 16 quiet cores, each system alone, in turn. *New* is c99603f1, with [prepared commands](prepared-commands.md), [cheaper looks](cpu-weights.md#cheaper-looks) and all other changes since c03224a8.

| | c03224a8 | new | new, with no CPU groups | Valkey |
| --- | --- | --- | --- | --- |
| `/bin/true` a second | 5,962, 6,380, 7,022 | 6,988, 5,876, 6,317 | 6,602, 5,856, 6,129 | 11,057, 10,903, 10,141 |
| A second burst | | 7,270, 6,569, 6,866 | | |
| Slots busy with 50 ms commands, % | 94.6, 94.7, 95.0 | 94.1, 94.0, 94.9 | | 96.2, 95.8, 95.8 |
| Idle wait, median, ms | 6.1, 5.3, 5.4 | 4.2, 5.4, 4.9 | 4.9, 5.0, 4.8 | 2.0, 2.1, 2.0 |

So the rate did not move. It is below the 7,800 to 8,600 of 0.4.0 above, which was not run again. Valkey's rate is as it was then, so the loss is probably real.

A command costs 2.4 ms of CPU, and 0.8 of Valkey allows about 1.8. The command and its cell take 1.1 ms, against 1.05 for Valkey's worker. The peers take 1.28: the launcher's threads 0.44, C2 0.38 and the protocol thread 0.22. Of the launcher's part, about half is some 40 system calls, none over a tenth of it.

These flags were tried at cc208347, three runs each, while a second pool ran on the machine's other half. That moved rates by a fifth, so none was adopted.

| flags | a second |
| --- | --- |
| None | 5,039 to 5,436 |
| C1 alone. No-ops lost a tenth. | 5,911 to 6,142 |
| `InlineSmallCode=500`, `FreqInlineSize=80` | 5,632 to 5,977 |
| Those, and no C2 for the launcher | 4,898 to 5,212 |
| The C2 thread at nice 19 | 4,784 to 5,164 |

On a new pool, the slowest starts had used most of their time before the runner was called. Tasks that a worker holds for the next free slot are not yet prepared, which might bring the slots to 95%.
