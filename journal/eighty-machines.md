# 0.5.0 on 80 machines

One run of each, at `c99603f1`, on virtual machines of 4 cores whose traffic is tunnelled on those cores. `docs/performance.md` has the headline figures. This entry has the rest.

## Starts

`blackbox/starts --seconds 440 --jobs-at 130 200 265 --job 64 --via http python` ran on a new pool. Each of 42,400 tasks got one right result. Times are in ms, as median / p90 / p99 / longest.

| | Plain HTTPS | Python client |
| --- | --- | --- |
| Wait, seconds 60 to 270 | 17.6 / 24.5 / 33.8 / 352 | 16.7 / 23.2 / 31.6 / 70 |
| Its acknowledgement | 14.1 / 19.6 / 26.8 / 357 | 12.0 / 17.0 / 22.4 / 52 |
| From the worker's start to the command's first statement | 3.1 / 7.8 / 14.0 / 27 | 3.1 / 7.8 / 14.9 / 31 |
| Wait with one sick machine, from 5 s on | 17.3 / 24.1 / 32.2 / 218 | 16.5 / 22.9 / 31.6 / 120 |
| Wait with 27 machines cut off | 24.0 / 4,228 / 28,796 / 29,371 | 17.1 / 26.2 / 1,320 / 2,326 |

**The healthy p99 has not moved** since 0.4.0's 19 / 34, which ran on other machines, with half the trickle and for longer. The acknowledgement fell from 18 / 33. But `GET /healthz` on a kept connection took 4.1 / 6.0 / 11.3, and the launch has a p99 of 14.
Each of those tails is half the target or more, and neither passes through the scheduler. The floor of 13 ms takes five hops at half that round trip, and guesses 3 ms for a sync and an exec on idle cores. The hops include TLS and a wake-up.

The jobs' acknowledgements took 69, 34 and 48 ms, and their last starts 90, 54 and 64. The first is the slowest, probably because it also met [cold owners](first-job.md). The team had been silent for 130, 70 and 65 s.

The sick machine owned a shard of one of the plain client's lanes. In the first seconds it did show: a window that includes them has a p99 of 70.5.

In the cut, the plain client's own keys waited for one shard until the healing. Its other waits come in multiples of 2 s, which is how long it tries a peer, and a third of its URLs were cut off. We did not separate those waits from the pool's. The Python client makes up its keys, so it can avoid a lost shard.

Over a healthy minute the peers used 1.46% of their machines' CPU. Eight of 80 used more than 2%, and the most was 2.35%. The launcher's helper processes are not counted.

## Short tasks

The lanes of `short-tasks.json` kept 96,000 tasks outstanding on 32,000 slots for 110 s. Three machines of 8 cores each ran a third of the lanes with `allot bench`. The runs were stopped before their checks, so they show rates only.

| Thousands a second | Each 10 s | Mean |
| --- | --- | --- |
| `c99603f1` | 196, 239, 246, 294, 256, 348, 209, 138, 178, 181 | 229 |
| 0.4.0, next on the same machines | 252, 220, 322, 281, 224, 389, 209, 222, 228, 245 | 259 |

The new build was 12% slower, in one run each. We did not find why; it writes a fourth copy, among other changes. The machines were about two thirds busy.
Both runs peak and dip at about the same seconds, so the load or the hosts may be a limit too. An [earlier run](more-machines.md) on other machines had reached 332.
