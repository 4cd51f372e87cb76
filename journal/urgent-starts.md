# Urgent starts on slow, new and crowded workers

**Problem.** On 4,000 real workers, 0.8.0 gave slow and cold machines their full part of the tasks that somebody waited for. The p99 was 222 ms in steady running, 4 s in churn and 11 s in a surge.
A start is *urgent* here if its lane asks for no more than its share. [The earlier try](slow-machines.md) let a peer judge itself, and it came back as soon as it was idle.

**Method.** `StartFigures` simulates nine stable peers and 100 workers of 8 slots. Sixty teams keep them full, while three lanes send 20 commands a second each. One of these is *wide*: 2 slots and 6 GB.
A wait ends at the command's first instruction. A worker launches one command at a time, in 1 ms, or 11 if it must build a cell. These costs are assumed.

```sh
./mvnw -q -Dquick -pl allot-sim -am test -Dtest=StartFigures -Drows='joiners.*' -Dseeds=2
```

## Before and after

Each figure is the worse of two seeds, and times are in ms. *Before* is the commit "Simulate the start waits of a pool whose machines are slow, new or flooded". *After* also has other changes of that day, some of them to shares.
A number in a row's name is the time of a launch on its victims, which are 3% of the workers. The result of a 200 ms task comes after 221 ms when all is well.

| Row | p99 | Longest | Wide p99 | Result p99 | Avoided | Share error, % | Use, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `healthy` | 17 → 17 | 28 → 27 | 22 → 22 | 221 → 221 | 3 → 3 | 3.8 → 4.2 | 99.9 → 99.9 |
| `joiners-30` | 46 → 17 | 298 → 23 | 41 → 21 | 250 → 221 | 4 → 5 | 8.4 → 12.3 | 99.8 → 99.9 |
| `joiners-150` | 167 → 17 | 1,378 → 25 | 285 → 22 | 371 → 222 | 3 → 4 | 8.0 → 10.7 | 99.6 → 99.7 |
| `joiners-600` | 3,831 → 17 | 5,535 → **729** | 1,587 → 22 | 4,035 → 222 | 4 → 4 | 8.0 → 10.8 | 98.7 → 98.8 |
| `joiners-thread-600` | 4,270 → 17 | 6,753 → 43 | 45 → 27 | 4,474 → 222 | 3 → 6 | 8.2 → 9.7 | 98.0 → 98.3 |
| `slow-15` | 22 → 21 | 36 → 41 | 26 → 26 | 226 → 226 | 2 → 3 | 4.2 → 4.3 | 99.9 → 99.9 |
| `slow-60` | 66 → 17 | 160 → 71 | 71 → 22 | 270 → 222 | 1 → 2 | 3.9 → 4.1 | 99.9 → 99.9 |
| `slow-250` | 261 → 17 | 664 → 261 | 266 → 22 | 465 → 222 | 3 → 3 | 4.3 → 4.1 | 99.8 → 99.8 |
| `slow-stolen`: stops for 70 ms in 100 | 35 → 17 | 81 → 45 | 39 → 22 | 239 → 221 | 3 → 3 | 3.5 → 4.1 | 99.9 → 99.9 |
| `slow-links`: 30 ms, and 10% lost | 37 → 17 | 143 → 62 | 40 → 35 | 249 → 222 | 3 → 3 | 5.0 → 4.0 | 99.9 → 99.9 |
| `slow-disks`: 300 ms, in one second of three | 109 → 18 | 598 → **592** | 311 → 22 | 313 → 222 | 2 → 5 | 3.8 → 3.4 | 99.8 → 99.9 |
| `slow-moving`: other victims every 15 s | 257 → 17 | 650 → 381 | 261 → 22 | 461 → 222 | 2 → 2 | 4.0 → 4.0 | 99.8 → 99.8 |
| `slow-all`: 100 ms everywhere | 212 → 203 | 483 → 388 | 209 → 207 | 416 → 407 | 0 → 0 | 3.0 → 3.5 | 98.3 → 98.2 |
| `churn` | 1,825 → 17 | 3,538 → 31 | 296 → 22 | 2,029 → 221 | 4 → 3 | 7.3 → 13.6 | 99.2 → 99.3 |
| `zone-returns` | 1,248 → 17 | 2,083 → 26 | 1,515 → 21 | 1,452 → 221 | 3 → 1 | 17.4 → 12.6 | 98.3 → 98.8 |
| `surge` | 27 → 27 | 81 → 58 | 28 → 31 | 233 → 232 | 1 → 2 | | 96.5 → 96.5 |
| `surge-memory` | 98 → 39 | 1,969 → 49 | 1,633 → 31 | 302 → 243 | 14 → 47 | | 96.5 → 96.6 |

*Avoided* counts the healthy workers that got under a quarter of an even part of the urgent tasks. The ring's uneven gaps explain about three. In `surge-memory` the rest have no memory left.
The share error is that of the worst team over only 20 to 60 s, so it mostly shows where the lags stood. On four seeds of `churn` it was 3.3, 13.6, 5.2 and 13.0%, and with no passing over of slow workers 4.9, 5.7, 8.3 and 16.7%.

The first launch on a worker that has just turned slow still waits, as nothing foretells it. We did not trace the one wait of 729 ms.

## What each part gains

These are the first seed, with one part taken out.

| Without | Row | p99; longest | With it |
| --- | --- | --- | --- |
| Passing over slow workers, so with only the order of launches | `joiners-600` | 868; 1,207, from 1,853; 5,416 before | 17; 22 |
| | `zone-returns` | 332; 553, from 1,038; 1,864 before | 17; 22 |
| The order of launches | `zone-returns`, wide | 22; 255 | 21; 26 |
| | `surge` | 28; 68 | 27; 48 |
| Counting a newcomer as slow until gossip has its word | `joiners-600` | 17; 1,207 | 17; 22 |
| Owners' naming of workers that answer late | `slow-links` | 37; 87 | 17; 45 |

## Who knows that a worker is slow

| Option | Verdict |
| --- | --- |
| Each answer and offer carries the delay, and an owner compares a few candidates, as in C3 and Prequal | Not built, though it was the plan. Those clients call each replica many times a second. With 4,000 workers and 60 urgent starts a second, an owner meets a worker once in ten minutes, so all that it remembered would be stale. To act on the answer to a notice costs a second commit. |
| **A slow worker tells its home, and owners gossip that** | Chosen. A quick pool sends nothing more. All owners know within half a second. If all are slow, the gossip is as large as an idle pool's vacancies. |
| The worker times its own link | Not built. Its round trips include owners' commits, so one slow owner would make all seem slow. Owners name late workers instead, each at most one in 16. |
| A slow worker's figure fades with time | Not built. Each fading would cost one urgent task a slow launch. It launches `true` instead, at most 8 s apart. |

Slow means over 25 ms, and over twice the pool's lower quartile. So a quarter of any pool is quick, and nothing changes if all are alike.

We had meant to give urgent claims a fixed patience. That would starve a pool whose workers are all far away. Now the patience that a late worker earns lasts just as long as urgent tasks pass it over, so they meet the longer one only if no other worker will do.

## The order of launches, on a real runner

What is dear in a launch is building a cell, so only that waits in a line. `SurgeBenchmark` starts 64 backlog tasks of new lanes on four cores, and then eight urgent ones. The ranges are of four rounds in a warm JVM, on a busy host.

| Builds at a time | The longest urgent launch | The last backlog launch |
| --- | --- | --- |
| Any number, as before | 112 to 214 | 144 to 241 |
| 3 | 21 to 32 | 193 to 291 |
| **3, and spare cells only for urgent tasks** | 9 to 30 | 270 to 342 |
| 5, likewise | 37 to 85 | 217 to 320 |

So a machine with no cells fills a tenth of a second later, or in 1.6 times as long. The bound is half the cores, from 2 to 8, and one more for lanes within their sure shares.

## Memory in a surge

**A wrong guess.** We took the wide lane's waits for slow launches, and could not reproduce them until the teams really held their memory. Backlogs that take their shares back start beside each other until every peer's memory is full.

| A quarter of the memory is kept from tasks that would crowd | Median | p99 | Wide p99 |
| --- | --- | --- | --- |
| Nowhere | 25, 31 | 92, 98 | 1,006, 1,633 |
| On every peer | 7, 7 | 31, 33 | 27, 29 |
| **On one peer in four** | 15, 14 | 37, 35 | 27, 29 |

Keeping it everywhere is quicker, but would halve the room in which a backlog takes its share back. That cost is reasoned: 20 s of shares did not show it. Pools of under 40 peers keep none, as chance would decide which do.

**A quarter cost too much.** A tester ran `declared-memory.json` at four times its size, for ten minutes. Memory bounds what its two waking backlogs get back, so all that is kept comes out of their shares. Now a peer keeps only the largest limit that a task within a sure share has asked of it in ten minutes.

| Kept on one peer in four | The borrower is over its due by | The backlogs are short by | `surge-memory`, wide p99 |
| --- | --- | --- | --- |
| 0.8.0 | 34% | 6.1 and 5.4% | |
| Nothing | 31% | 5.5 and 4.8% | 759, 1,445 |
| A quarter | 63% | 10.8 and 10.3% | 27, 29 |
| **What was asked for** | 40% | 6.9 and 6.4% | 30, 29 |

The shares are of one seed, and the pool's use was 99.99% in each. A worker that no such task has reached keeps nothing, so a rare one in a very large pool gains less. That is not measured.

## On real peers

`blackbox/starts --phases --scale 0.06` ran once on each build, with three stable peers and five workers on four cores of a busy host. One worker stopped for 70 ms in every 100. Each phase has only 17 to 300 urgent tasks.

| Median; p99 | 0.8.0 | Now |
| --- | --- | --- |
| The surge | 1,662; 4,989 | 869; 1,924 |
| The next 18 s, with the cores still saturated, by phase | 2,089; 5,707, and 84; 2,180 | 1,183; 4,687, and 50; 2,851 |
| The four calm phases, p99 | 61 to 140 | 44 to 67 |
| Near saturation again, at the end | 86; 466 | 101; 553 |

By the recorded stages, two fifths of a slow start in the surge was its own launch, and 4% the line. A cell's processes have a task's low priority, so they wait for the JVMs when the cores are full. That is the next thing to follow. Nothing here has run on separate machines.

## A tester's trials

Bursts of 90 to 120 commands of new lanes met a cold worker of 64 slots on two cores, with cancels, a drain, SIGTERM and a pause of 25 s. No task was lost or answered wrongly, and long tasks were adopted as the same attempt. Six pulls that hung, and six opens of a FIFO, held up no other launch.
Time in the line counts toward no limit and no charge. Of 270 commands of 50 ms, 86 still failed a limit of 250 ms on those crowded cores, and 181 did on 0.8.0.
A result's `started_at_ms` comes before the line and the launch, so `slow_start` can add up to more than the time from acceptance to it.

## Which peers count as slow

These details held when the manual was shortened for 0.9.0.

Unless it has a `near` text, such a task passes over peers that are slow just now, if others have room. A peer is slow if its launches or answers take over 25 ms, and twice as long as those of the quickest quarter. A new or returning peer counts as slow until it has shown otherwise, which takes about two seconds. Slow peers still run backlogs.

If a first attempt took 50 ms or more to begin, its result has `slow_start`, and `allot task` shows it. The metrics add up the same stages.
