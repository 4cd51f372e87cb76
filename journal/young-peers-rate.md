# Why this release finished fewer short tasks than 0.8.0

**The problem.** [Two losses](short-turns.md#with-and-without-the-committed-window) were untraced. `short-tasks` ran 9 to 35% under 0.8.0, and a pool near its capacity sometimes fell to a third of 0.8.0's rate. Both use synthetic tasks, which start no process.

Rates are from a 32-core EPYC VM that ran nothing else, with several builds side by side on cores of their own. Runs of one build differed by about a tenth, so smaller gains are known only from profiles. Those were taken with async-profiler, on three peers and four crowded cores.

## There were three causes

### The optimising compiler took longer

Four peers on eight cores ran half of `short-tasks`. The cores were full, and the optimising compiler had two of them. On 0.8.0 it was nearly done after a minute, at 7 to 9 µs for each task. Here it still took 13 to 36. Its log showed no method that was compiled over and over, only many large ones: the largest took in 13,000 bytes of other methods.

Each figure is one run, in thousands a second. All but the first two rows have the two small mends below.

| | First 20 s | 20 to 40 s | 40 to 60 s | Later |
| --- | --- | --- | --- | --- |
| 0.8.0 | 28, 28, 23, 32 | 28, 41, 36, 42 | 31, 41, 41, 45 | 39, 46, 39, 51 |
| Before | 17 | 17 | 20 | 29 |
| The same flags | 21, 19, 19, 23 | 16, 27, 30, 34 | 23, 32, 31, 38 | 27, 29, 33, 40 |
| `InlineSmallCode=1000` | 21, 27, 23 | 38, 33, 37 | 38, 32, 38 | 39, 38, 38 |
| **`InlineSmallCode=500`** | 30, 30, 20, 27 | 38, 41, 29, 38 | 35, 46, 32, 35 | 39, 41, 32, 43 |
| 1000, with `FreqInlineSize=100` and no recursive inlining | 26 | 34 | 34 | 33 |
| `MaxInlineLevel=7` | 18 | 27 | 29 | 32 |
| Fewer passes over loops | 22 | 25 | 29 | 34 |
| Huge pages | 20 | 24 | 29 | 33 |
| Huge pages, with 1000 | 28 | 32 | 31 | 33 |

The first run of the first three rows was on a host that withheld 1.6 cores. In the one run with both side by side, 500 gave 33% more than the default in the first 20 s, 20% more in the next 40, and 3% more in the 50 s after that. The protocol threads then took 67 µs for a task in both.

[An earlier trial](cpu-for-a-task.md#less-inlining-which-lost) lost 8% on warm peers, but it also cut `FreqInlineSize`, which keeps hot methods from being inlined at all. This flag only keeps the compiler from copying a method that it has already compiled to a large body. No run was longer than 110 s, and the start wait of `main-job` was not timed with it.

### The window on claims closed when the thread had no core

We had blamed hosts that stall. But the loss needs no stall: three new peers on three quiet cores showed it, as each protocol thread shares its core with a compiler. The thread then counts as saturated, and the [window](short-turns.md) narrows to 100 ms. We think that its waits for the core fill most of that, so that few claims go round, in small batches. Admissions are held to the rate of results meanwhile.

The load was that of `blackbox/surge overload`, at 20,000 a second. The first column is from the pool's 20th to its 30th second. Then each peer was stopped for 30% of the time, in spells of about 40 ms, and then the load was raised tenfold. Rates are in thousands of results a second. One over 20 works off a backlog.

| | Young | Stopped for 30% | Ten times | A small lane's p99 then, ms |
| --- | --- | --- | --- | --- |
| 0.8.0 | 16.6, 13.9, 15.6, 18.5, 12.2, 27.3 | 12.0, 10.9, 15.6, 12.9 | 18.4, 23.9 | 560, 826 |
| Before | **7.5, 4.1, 7.9, 9.3, 12.3** | 10.4, 9.9, 13.8 | 18.9 | 231 |
| No window | 9.8, 9.6, 12.8 | 10.4, 10.9 | | |
| Slices of bulk work of 20 ms | 4.3, 7.0 | 10.8, 10.9 | | |
| Admissions not held | 3.9, 4.6, 5.2 | 9.5, 9.0 | | |
| The window over the thread's part of a core | 7.2 | 12.3 | 23.4 | 390 |
| `InlineSmallCode=1000` alone | 6.6, 17.4 | 15.4, 21.1 | 15.9, 24.4 | 268, 690 |
| That, with no window | 9.6, 23.1 | 14.3, 20.0 | 22.3, 31.4 | 404, 458 |
| That, over its part of a core | 7.3, 20.2 | 14.2, 18.8 | 25.7, 27.2 | 391, 857 |
| That, over the square of its part | 9.0, 25.6 | 16.8, 17.8 | 24.9, 28.3 | 350, 332 |
| 500, over its part | 9.6, 19.9 | 18.1, 17.8 | 24.9, 24.5 | 324, 288 |
| **500, over the square** | 12.8, 20.3 | 17.0, 20.6 | 19.2, 27.7 | 350, 491 |

The rows with a flag ran twice, as did the last two runs of 0.8.0. Every build was far quicker the second time, and we do not know why. The last run of "Before" was then too.

**The least window now grows with the square of the thread's busy time over its CPU time.** It is 100 ms on a core of its own, 400 on half of one, and back at the full second on a third. The square was no worse than the plain ratio in rate, and nothing but these few runs speaks for it. It has a price: on crowded cores, a small lane beside a flood waits about 100 ms longer at the p99. A simulated thread never counts waits for a core as busy time, so no seed changed, and only `OwnCpuTest` holds the rule.

### Each task costs more, in many small places

This is **not mended**. Warm, a task takes 67 to 73 µs of the protocol threads, against 56 to 60. These parts of their profile are new, and make up about half of the difference.

| Part of the protocol threads | % | Now |
| --- | --- | --- |
| Asking RocksDB for the value of a key that is not there, which makes an array and finds its class | 2.5 | Mended: it first asks without |
| Looking up a request's keys again, after one was a filter's false alarm and [had to be read](cold-reads.md) | 2.1 | |
| Sorting a lane's line of jobs at each start and end | 1.9 | Mended for a line of one |
| One more look-up of the queue for each result | 0.9 | |
| Parking's look at every lane, for each batch | 0.6 | |
| Watching for a sick worker | 0.6 | |
| Reading the thread's CPU time | 0.5 | |
| Summing the stages of slow starts | 0.5 | |

Outside those threads, syncs take 2 to 4 µs more and HTTP with JSON about 2. Claims now name their worker's disk, and nearly every result of a backlog has a `slow_start`. A build without that was no quicker beyond the noise (33 and 44 against 32 and 43), so it stays.

**Wrong guesses.**

- The window and the slices of bulk work cost `short-tasks` nothing. Without the one and with 20 ms for the other, its three periods gave 21, 30 and 33 against 20, 29 and 32, and 29, 33 and 33 against 27, 38 and 35.
- Shared commits wait for 1/200 of a task's length, and not at all under 5 ms. So they never apply to these tasks.
- The pause for a machine's end begins at commands of 100 ms.

**What stands in the way.** The profile is flat, and its largest parts are old. Looking up new keys takes 13% of the protocol threads, half of it in finding each table's part of its filter. Encoding takes 12%. RocksDB's flushes and compactions take a quarter of the whole process.

## In turn with 0.8.0

Each build ran three times, in turn, with all the changes above. The synthetic loads had two pools in each run. `short-tasks` counted its seconds 22 to 40, and its judge found no violation.

| | 0.8.0 | Now |
| --- | --- | --- |
| `short-tasks` on four peers, thousands a second | 44.6, 50.9, 46.7, 42.8, 40.3, 40.0 | **35.9**, 42.3, 44.4, 41.9, 40.9, 44.1 |
| Its protocol threads, µs for a task | 50 to 66 | 64 to 76 |
| 20,000 offered to a young pool | 19.4 to 22.8 | 19.2 to 23.4 |
| The same, with peers stopped for 30% | 13.1 to 14.6 | 13.9 to 18.9 |
| Ten times that | 20.6 to 28.4 | 25.1 to 30.9 |
| A small lane's p99 then, ms | 602 to 1,478 | 199 to 342 |
| `/bin/true` a second, in a first burst of 20,000 | 7,016, 6,118, 6,380 | 6,022, 6,411, 6,778 |
| In the second | 5,188, 6,429, 4,447 | 6,662, 6,753, 7,632 |
| In the third | 7,709, 6,827, 6,566 | 6,865, 7,522, 8,228 |
| Slots busy with the first 9,600 of `sleep 0.05`, % | 87.7, 87.1, 83.7 | 85.4, 88.5, 85.0 |
| With the next 9,600 | 93.2, 93.4, 93.1 | 93.1, 93.3, 93.1 |

So `short-tasks` is 4% under 0.8.0 by medians and 6% by means, where it was 13 to 19% under in this setting. After a minute, when 0.8.0 has compiled its code too, it was 15% under in three runs side by side. **The aim of 0.8.0's rate is missed there.** This machine was quicker than the earlier ones, so 20,000 a second was under the young pool's capacity, and that row shows less than it seems to.

## Real commands

They had four peers of 16 slots on 16 cores. Before these changes, `/bin/true` ran 2 to 9% under 0.8.0 side by side. A command takes about 60 µs more on its own thread, of 2,200 in all. A trace of system calls shows one new step for each: reading the zygote's status, for [a machine's end](machine-end.md). That was not timed alone.

**Slots kept busy by 50 ms commands are no regression,** as 0.8.0 gives the same figures. They count 50 ms for each command, from the first request until the last result was read. The manual's earlier 95 to 96% came from a script that was not kept, and this one does not repeat it for 0.8.0.

| Where the slots' time goes, % | First burst | Second |
| --- | --- | --- |
| A run takes 52.4 to 52.9 ms, with the start and the exit of `sleep` | 4.5 | 4.3 |
| Until the first start, which takes about 210 ms and then 33 | 2.4 | 0.4 |
| The last round, and reading its results | 0.9 | 0.9 |
| The rest, which in the first burst falls mostly in its first two seconds | 4 to 7 | 1.2 |

The first row alone allows 95.4%. So 95% needs a longer burst and no gap at all, or the next command must be launched while the last one still runs. That was not built.
