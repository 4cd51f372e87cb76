# Short turns under overload

**The problem.** Beside ten times the capacity, a small lane's p99 was 1 to 3 s, where we want 250 ms. [Bulk work](bulk-work.md) had shortened it only at the cost of shares.

## Where a start waited

A working copy logged each task of the small lane at seven points, and `blackbox/surge overload` ran three peers on three cores of a crowded VM. These are medians and p99s in ms, of one run each.

| Until | Before | With a window of 70 ms |
| --- | --- | --- |
| The request is parsed | 3; 98 | 2; 35 |
| The gateway's loop has it | 12; 115 | 3; 48 |
| The owner has it | 36; 315 | 9; 84 |
| It is granted | 22; 328 | 2; 43 |
| **It is committed** | **264; 881** | 62; 293 |
| Its worker has it | 47; 203 | 5; 60 |
| In all | 440; 1,060 | 96; 386 |
| The turn that a message meets, mean | 77 | 23 |
| Results a second | 6,000 | 8,000 |

The door and the disk were not the queue. A start takes about seven turns of some peer's loop, four of them in its commit, and a turn is as long as the claims in transit make it.
3,000 slots, and the offers ahead of them, kept about 3,900 claims going round where 80 tasks ran at a time. By Little's law, their round takes half a second whatever is served first.
The protocol thread also had only 30% of a core, as the optimising compiler still took 35 to 45% a minute into the run.

## Options

Each row is one run at ten times the capacity, on those crowded cores. Runs of one build differed by up to a factor of two.

| | Median; p99 | Results a second |
| --- | --- | --- |
| Before | 440; 1,060 | 6,000 |
| Claims limited to what ends in 80 ms, and slices of 4 ms | 200; 364 | **2,000**, of 18,000 accepted |
| That, and admissions always held to the rate of results | 106; 340 | 9,700 |
| Reports wait in a line by shard, in steps of 64 and slices of 3 ms | 378; 929 | 7,600 |
| The same in steps of 24 and slices of 1 ms, with admissions held | 234; 537 | 4,200 |

On a 32-core VM that ran nothing else, but lost up to four cores to its host, three runs gave these p99s and thousands of results a second.

| | p99 | Results | `short-tasks` on four peers: thousands a second | Its worst share error, % |
| --- | --- | --- | --- | --- |
| 0.8.0 | 1,197 to 6,386 | 2 to 14 | 28, 24, 37 | 74, 78, 6 |
| Before | 838 to 1,927 | 4 to 12 | 22, 24, 42 | 79, 78, 7 |
| The line of reports | 338 to 1,303 | 7 to 14 | 27, 29, 42 | 11, 8, 11 |
| The window of 80 ms | 348 to 522 | 8 to 11 | 25, 32, 45 | 9, 4, 4 |
| The window with slices of 20 ms | 300 to 569 | 10 to 13 | | |

The first two rows ran at other times than the rest, so their shares may only show the host's stalls. The line is the commit "Queue a busy owner's reports by shard, as bulk work". We think that it lost because a report is never split, so claims went round in lumps.

**The window was chosen.** `Transit` already had one, of a second. It now narrows only while the owner's thread is over 85% busy, or slow disks and distant workers would close it.
While it holds starts back, admissions follow the rate of results. The claim of a lane that starts few tasks also no longer waits for one of the shard's two commits to end. That was not measured alone.

**Wrong guesses.**

- That 70% busy was saturated. The window then held the thread there, and `OverloadStoriesTest` lost 23% of its rate.
- That admissions could keep their floor of 2,500 a second. On a slow machine that left 1,800 results a second in the pool.
- That late timers would still show saturation. The window makes them punctual, and new tasks took the time that it saved: in one run 13,600 a second came in, and 6,400 finished.
- That 70 ms was enough. The story's claims take about that long with no queue, and it lost 13 to 15% after an unrelated change.

## Sixty backlogs

On crowded cores, the trace found two collapses.

- **Storing 240,000 tasks took 103 s, and 2.8 million were sent.** Gateways outran the owners, which refused what had waited for a second. The clients sent whole requests again, and spent their parts on the first pieces. `Resends` now finishes a lane's only request, for up to 8 s.
- **Workers with a sixth of a core spent 43% of their thread on speeds.** A worker rested by its number of tasks, from before the work, and made new speeds for every fifth start of a burst. It now rests nine times as long as the work took, and doubles the room that it slows ahead.
  The small lane waited there for up to 40 s before any grant. We think that it outgrew its share in a stall, and then needed prices from those workers. That was not traced.

## Measured together

These are three runs in turn on the quiet VM, with caches. The window was still 70 ms, and the third wrong guess was not yet mended. The surge had six cores for three stable peers, and five for five workers.

| | Before | After | Aim |
| --- | --- | --- | --- |
| Surge, longest start wait: new; warm | 392 to 968; 457 to 897 | 193 to 334; 173 to 501 | 1,000 |
| Backlogs at 90% after 10 s: new; warm | 43 to 51; 49 to 57 | 48 to 52; 52 to 57 | 60 |
| The least of them, % of its due | 8 to 71 | 4 to 75 | 90 |
| Ten times the capacity: median; p99 | 255 to 262; 665 to 796 | 48 to 97; 252 to 537 | p99 250 |
| The same: thousands of results a second | 15.2 to 16.4 | 11.5 to 15.6 | No loss |
| 20,000 offered: thousands of results | 12.3 to 20.8 | **6.4 to 15.1** | No loss |
| `short-tasks`: thousands a second | 45, 45, 39 | 37, 33, 47 | No loss |

**The committed window, of 100 ms, ran only once, on the crowded cores.** At ten times the capacity it gave a median of 151 ms, a p99 of 352 and 6,000 results a second, where the first run had 440, 1,060 and 6,000.
At 20,000 offered it finished 5,100 a second, against 8,800 in that run. The simulator shows no such loss, but on real peers it is not ruled out, and should be measured next.

**The backlogs that run next to nothing had come first.** In one surge on four crowded cores, with three workers, we read each lane's slots twice a second. On the warm pool, the two that had 10 and 40% of their due after 10 s had averaged 3.9 and 3.2 times it until then, and so were paying that back.
The other four under 90% were at 80% or more. On the new pool one had averaged 14 times its due, and most of the rest had barely begun, as storing took 38 s. A small lane waited up to 5.9 s there.

## With and without the committed window

A tester ran one build with four settings side by side, six times, on the quiet VM, and moved them round its cores. `blackbox/surge overload` had three cores for its three peers, and 15 s for each phase. `short-tasks` had four peers on eight cores and half its load, and the last 17 of 45 s counted. These are medians and ranges, with rates in thousands a second and a small lane's p99 in ms.

| Window; slices | 20,000 offered | Its p99 | Ten times that | Its p99 | `short-tasks` |
| --- | --- | --- | --- | --- | --- |
| 1 s; 20 ms, as before | 14.8 (13.7 to 17.2) | 587 | 16.4 (16.1 to 16.9) | 612 | 31.6 (29.0 to 35.1) |
| **100 ms; 4 ms** | 17.6 (14.2 to 18.4) | 252 | 14.8 (11.8 to 19.1) | 444 | 29.7 (27.0 to 34.1) |
| 100 ms; 20 ms | 18.4 (16.2 to 19.3) | 322 | 15.5 (12.5 to 16.8) | 416 | |
| 250 ms; 4 ms | 18.1 (15.8 to 25.0) | 323 | 18.1 (11.5 to 20.8) | 547 | |

So on a quiet host the window costs nothing near the capacity, and perhaps a tenth far beyond it. It stays.

Six more runs set this build beside 0.8.0. In five of them, the host withheld one to four cores.

| | 20,000 offered, by run | Ten times that | Its p99 | `short-tasks`, by run |
| --- | --- | --- | --- | --- |
| 0.8.0 | 13.6, 14.4, 19.9, 18.3, 17.0, 21.5 | 14.3 (5.7 to 15.9) | 820 to 3,284 | 24.6, 32.7, 40.9, 33.7, 30.5, 42.4 |
| This build | **7.0**, 11.3, 15.3, **6.0**, **5.3**, 21.2 | 15.9 (13.8 to 18.2) | 231 to 460 | 17.8, 22.6, 26.6, 30.5, 26.6, 31.9 |
| Without the window | Not run | | | 20.4, 22.4, 30.1, 32.5, 24.3, 29.9 |

**Two losses are real.** They were [traced later](young-peers-rate.md).

- On a host that stalls, the pool near its capacity finished a third to a half of what 0.8.0 did, in three runs of six. We suspected the window, which shrinks without end if every claim takes over 100 ms while other work keeps the thread busy. But four kinds of stalls in the simulator showed no such loss. On three crowded cores without the optimising compiler, one run each gave 6,600 a second with it and 6,000 without.
  A guard that widens the window when the rate falls by 15% gained nothing in the simulator, and was not merged ("Widen the window on claims when it costs the rate"). The next trial should stall the host on purpose, with and without the window.
- `short-tasks` was 9 to 35% under 0.8.0 in every run, with or without the window. A task took 69 to 98 µs of the protocol threads, against 52 to 75, and 61 to 156 µs of the optimising compiler, against 41 to 112. These peers were under a minute old.

## The lost rate of `short-tasks`

An earlier trial found this release 12 to 22% under 0.8.0. Side by side, in the first three-run table above, it was 22% under, level, and 13% over. For each task, the protocol threads took 65 to 68 µs, against 54 to 74, and the peers allocated 36 to 48 KB, against 31 to 47.
The optimising compiler took 52 to 102 µs, against 52 to 70. So there is more code to compile, and a run of a minute still measures that. In the profile, the only new cost that stood out was the timing of every sync, at 1 to 2%, which is [now sampled](slow-stable-peers.md#peers-that-are-all-short-of-cores). No run was long enough for warm peers.

## Slots kept busy by 50 ms commands

Four new peers of 16 slots on 16 cores ran 9,600 of `sleep 0.05`, twice. By 50 ms for each, they were 81 to 88% busy the first time, and 91 to 93% the second, before and after alike.
A run took 53 to 54 ms with its launch, which alone allows 94%. Slots had a run in them for 87 to 94% of the time, and then 97 to 98%. The first second was about half busy, and most of the rest is lost there. Nothing was changed for this.

## What is left

- `FairGate`, `OwnerGates`, `AdmissionRate` and `CommitWindow` all stay. The trace found a small lane's wait in none of them, so one line in their place would not have shortened it.
- In the last trace, the slowest starts came in the flood's first second.
