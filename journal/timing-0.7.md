# Timing 0.7.0

Nearly all of this release was timed on a machine with a load of 50 to 240, and the manual mixed figures of five releases. So we timed it again on virtual machines with 32 AMD EPYC cores and cgroup v1, which ran nothing else. Their hosts had other tenants. Each section had a fresh machine, on which two commits ran in turn, three times each. Every run is here, in order. 620e3e4e is 0.6.0.

## The scheduler, beside 0.6.0

`allot bench FILE --json`, with `run_s` cut to 60 for `main-job` and 40 for `short-tasks`, of which the last 30 and 20 s count. No run had a violation, a lost task, a second result or a double charge. Such windows are too short for the judge's verdict on shares.

| | 620e3e4e | 6ec30c84 |
| --- | --- | --- |
| `main-job`: median start wait, ms | 6.4, 6.0, 4.9 | 5.5, 5.4, 5.7 |
| Its p99 | 16.8, 13.9, 11.2 | 14.5, 13.3, 13.6 |
| Worst share error, % | 6.6, 8.1, 8.9 | **19.8**, 3.7, 3.1 |
| Among lanes due 20 slots | 1.0, 1.8, 0.7 | **16.1**, 2.4, 2.6 |
| Slots busy, % | 99.95, 99.95, 99.96 | 99.94, 99.94, 99.94 |
| CPU for a task, ms | 19.9, 18.3, 15.8 | 20.7, 19.6, 19.5 |
| The median peer's memory, MB | 255, 244, 249 | 255, 254, 254 |
| `short-tasks`: thousands a second | 73.0, 84.6, 78.3 | 115.2, 98.8, 83.6 |
| CPU for a task, µs | 194, 167, 175 | 134, 142, 171 |
| Worst share error, % | 9.7, 6.4, 6.4 | 4.3, **23.3**, 5.6 |
| The median peer's memory, MB | 596, 634, 618 | 696, 741, 698 |
| Seconds that the cores waited for the host, in both | 83, 29, 19 | 31, 11, 14 |

The host withheld more from 0.6.0, which has run at 93,000 to 105,000 on a better day. So part of the gain may be luck.

## Commands and interfaces, beside 0.6.0 and three rivals

All had 16 cores and 64 slots. One script drove allot's four peers over HTTP, and checked each result. After 5,000 commands it timed three bursts of 30,000. Each rival had a warm-up and one burst.

| | 620e3e4e | 12467c11 | Valkey | Ray | Dask |
| --- | --- | --- | --- | --- | --- |
| `/bin/true` a second, first burst | 5,039, 5,977, 5,243 | 5,318, 5,337, 5,669 | 10,607, 10,702, 8,237 | 3,629, 3,999, 3,964 | 2,060, 2,797, 2,603 |
| Second | 5,984, 7,090, 5,718 | 6,325, 5,251, 6,259 | | | |
| Third | 5,799, 7,178, 5,837 | 6,502, 6,688, 6,050 | | | |
| CPU for each in the last, ms | 2.62, 2.13, 2.61 | 2.35, 2.28, 2.37 | 1.23, 1.19, 1.37 | 3.17, 2.89, 2.91 | 2.83, 2.59, 2.74 |
| Slots busy with 50 ms commands, % | 94.3, 94.5, 93.9 | 95.1, 93.1, **87.7** | 96.0, 95.9, 95.3 | 93.2, 93.2, 93.1 | 93.9, 95.1, 94.9 |
| Idle start wait, median ms | 5.2, 4.8, 5.2 | 4.4, 4.4, 4.1 | 2.0, 2.1, 2.2 | 4.4, 4.1, 4.1 | 6.6, 5.1, 5.6 |
| Its p99 | 61.5, 9.7, 11.2 | 8.9, 8.8, 8.2 | 2.5, 3.1, 3.4 | 6.0, 5.7, 7.1 | 9.8, 7.5, 7.9 |

Then `benchmark.py --parts commands client cli --slots 16` ran on the same cores.

| | 620e3e4e | 12467c11 |
| --- | --- | --- |
| A new pool's first 15,000, a second | 2,919, 2,389, 2,021 | 2,444, 2,774, 2,933 |
| After that | 4,177, 4,282, 3,993 | 3,704, 4,866, 3,842 |
| Idle start wait, ms | 5.7, 5.6, 6.3 | 7.6, 5.4, 6.2 |
| Submit and await one, ms | 7.3, 8.0, 7.2 | 9.9, 7.1, 7.7 |
| A job hands over, ms | 147, 230, 140 | 14.9, 10.9, 13.2 |
| Submit one to a job, ms | 2.9, 2.5, 3.9 | **6.4, 4.4, 5.7** |
| Read one task 500 times, ms each | 1.5, 1.0, 1.3 | **18.3**, 0.8, 1.2 |
| Submit 100,000, a second | 16,120, 16,082, 13,507 | 12,903, 14,382, 15,189 |
| Read them | 30,401, 29,915, 23,974 | 21,918, 24,122, 26,429 |
| `allot submit`, ms | 241, 242, 274 | 227, 213, 224 |
| `submit --wait` | 242, 255, 270 | 260, 249, 233 |
| `status` | 219, 232, 269 | 236, 200, 193 |
| `sbatch` | | 259, 228, 211 |
| `squeue` | | 215, 214, 174 |
| 1 GiB through a local pipe, s | 1.6, 1.5, 1.7 | 1.6, 1.5, 1.6 |
| Through `submit --wait` | 31.8, 30.1, 36.1 | 6.8, 6.9, 4.0 |

Hand-over and large output are clear gains, and the rate of commands is level. A job's record costs each request a commit. The slow reads are probably [paced as repeats](repeated-reads.md).

Crowded cores had misled us. There a warm pool had 0.3 of Valkey's rate, and here it has 0.6. The hand-over had seemed to miss its target, and meets it here in each run.

## Beside the first working commit

`main-job` ran whole, so 90 s count. No run had a violation or a wrong result.

| | 5a4bc7f | 3dc43d60 |
| --- | --- | --- |
| Median start wait, ms | 5.3, 5.2, 5.3 | 4.7, 4.7, 5.0 |
| Its p99 | 12.0, 12.2, 12.0 | 11.0, 12.1, 11.0 |
| Slots busy, % | 98.79 in each | 99.95 in each |
| Worst share error, % | 1.2, 9.3, 3.4 | 6.6, 8.0, 1.3 |
| Among lanes due 20 slots | 0.4, 0.3, 0.6 | **6.6, 7.0**, 1.3 |
| CPU for a task, ms | 13.8, 13.5, 14.0 | 16.0, 16.6, 16.8 |
| The median peer's memory, MB | 180, 176, 175 | 259, 258, 253 |

Starts are up to a tenth quicker, for a fifth more CPU and nearly half as much memory again.

**Large lanes' shares are less steady than they were.** The lanes that were over 5% off all got too much: `batch/etl/t3` in the first run, and `batch/etl/t8`, `interactive/dashboards/t4` and `batch/etl/t2` in the second. They may be repaid for what they missed while the cold pool filled, but we did not trace it. The ideal scheduler is 0.5% off.

## Large jobs and Python calls

`benchmark.py` ran on 16 cores, with one round of the large job (`--slots 256`) and of calls by `submit`, to save time. Every answer was right.

| 500,000 tasks, s | 620e3e4e | daf40f6a |
| --- | --- | --- |
| `submit --array` | 31.8, 29.2, 29.5 | 18.5, 19.9, 20.5 |
| The same, while they run | 29.1, 37.0, 29.4 | 22.3, 21.2, 18.8 |
| `queue` | 17.4, 21.0, 16.7 | 8.2, 7.8, 9.5 |
| `job tasks` | 18.8, 21.5, 17.5 | 8.5, 9.3, 9.1 |
| `job logs` | 14.8, 19.3, 15.5 | 10.2, 9.5, 9.1 |

The calls had four peers of 8 slots. Four bursts of 5,000 commands warmed them, the first at 2,098, 1,913 and 2,166 a second, and the others at 2,740, 2,687 and 3,046. We did not time 0.6.0's calls again.

| | daf40f6a | A local pool | Dask | Ray |
| --- | --- | --- | --- | --- |
| The first call, ms | 232, 201, 224 | 20, 21, 21 | 22, 21, 16 | 17, 19, 16 |
| `map` of 10,000, a second | 51,191, 46,555, 54,084 | 4,610, 4,165, 5,059 | 1,203, 1,192, 1,317 | 5,188, 5,207, 5,706 |
| The same by `submit` | 863, 986, 908 | 5,206, 4,473, 5,199 | 238, 185, 212 | 5,415, 5,041, 5,557 |
| One call, ms | 19.8, 17.8, 17.9 | 0.4, 0.6, 0.4 | 10.8, 10.7, 10.8 | 2.5, 2.6, 2.3 |
| An uneven `map`, whose floor is 428 ms | 754, 685, 737 | 714, 729, 697 | 2,108, 2,405, 2,164 | 898, 887, 863 |
| Long calls last, with a floor of 2,000 ms | 3,263, 3,195, 3,279 | 2,402, 2,513, 2,374 | 5,950, 5,692, 5,382 | 2,534, 2,580, 2,485 |
| 1 MB, ms | 66, 55, 55 | 4.2, 5.2, 4.7 | 16, 19, 18 | 5.8, 6.2, 5.7 |
| 100 MB, ms | 401, 307, 302 | 333, 360, 367 | 1,031, 1,034, 988 | 108, 104, 103 |

Dask's rate by `submit` is a fifth of the 1,042 that set the target, and we do not know why. allot would miss that older figure. Only allot's `map` made chunks.

## Near the release, beside 0.6.0

The methods are those of the first two sections. No run had a violation or a wrong result. At least five mends came after this commit, some of them in the scheduler, and were not timed.

| | 620e3e4e | ba0f5d5a |
| --- | --- | --- |
| `main-job`: median start wait, ms | 5.0, 5.0, 5.2 | 5.1, 5.4, 4.9 |
| Its p99 | 10.5, 11.8, 11.4 | 12.5, 12.9, 12.0 |
| Worst share error, % | -6.8, +5.9, -6.3 | **+22.3, +21.6, +38.0** |
| That lane's due, in slots | 9, 5, 5 | 9, 109, 59 |
| Among lanes due 20 slots, % | 1.0, 1.7, 1.6 | 3.2, **21.6, 38.0** |
| Log lines that pass over the silent | 0, 0, 0 | **1, 3, 2** |
| Slots busy, % | 99.96 in each | 99.95, 99.94, 99.95 |
| CPU for a task, ms | 15.4, 15.4, 16.0 | 18.5, 19.6, 18.8 |
| `short-tasks`: thousands a second | 93.1, 89.8, 93.5 | 112.0, 102.3, 101.2 |
| CPU for a task, µs | 153, 167, 153 | 134, 155, 147 |
| Worst share error, % | 7.4, 15.5, 4.6 | 5.0, 9.3, 7.5 |
| `/bin/true` a second, first burst | 5,811, 5,218, 5,415 | 6,104, 5,520, 5,750 |
| Second | 6,655, 6,517, 5,871 | 7,065, 6,327, 5,402 |
| Third | 6,682, 6,453, 6,241 | 7,071, 6,802, 6,869 |
| CPU for each in the last, ms | 2.29, 2.37, 2.44 | 2.05, 2.24, 2.21 |
| Slots busy with 50 ms commands, % | 94.7, 94.1, 94.3 | 95.6, 95.3, 95.2 |
| Idle start wait, median ms | 4.3, 5.1, 4.7 | 3.6, 4.1, 4.5 |
| Its p99 | 7.6, 12.3, 9.7 | 8.3, 7.4, 8.8 |
| Seconds that the cores waited for the host | 10, 22, 8 | 17, 36, 5 |

Short tasks gain a tenth, and warm commands about 6%. `main-job` costs a fifth more CPU, and its p99 is 1 ms longer. The outliers in the shares of `short-tasks` are not new, as 0.6.0 had one here.

**The shares of `main-job` have regressed over short windows.** In six of this release's nine runs, some lane got 6.6 to 38% off its due, and it got too much wherever we noted the sign. No peer was suspected, but in these three runs healthy peers were passed over, which never happened in `short-tasks`. That is a lead, as we did not note when it happened, or whose lanes they held. The next step is to judge one history from its first second. If the lanes are only being repaid, the error will vanish. No test shows this yet.

## Figures that were not renewed

These stood in the manual, and were not measured again.

| What | Result | Release and method |
| --- | --- | --- |
| Ten million waiting tasks | Other lanes' start wait had a p99 of 4.9 ms. The largest peer used 377 MB. | 0.3.0, `deep-backlog.json` |
| Submitting a million tasks | 21 to 32 s | 0.3.0, `submit --array` |
| Submitting from a program | 32,000 to 37,000 tasks a second from Python, and 33,000 to 57,000 from Java | 0.3.0, `clients/python/benchmark.py` and `ClientBenchmark` |
| Looking at a million tasks in 1,000 lanes | A page of tasks, all 1,001 jobs, a day's charges or one failure among them all: 0.1 to 0.2 s. A view of the web page: 0.3 to 4 s. `job tasks` or `job logs` of 500,000: 15 to 18 s. `queue` of all: 75 to 87 s. | 0.5.0, four peers on 32 busy cores, `curl` and Chromium |
| Backing up a million waiting tasks | 14 to 15 s, for a file of 32 MB. Meanwhile the start wait had a p99 of 73 ms and a maximum of 99 ms, against 27 and 60 ms without. Restoring them took 20 s. | Unreleased, three peers and the client on two busy cores, `blackbox/run large-backup` |
| A million tasks with `%200` | Done in 60 s. A task `--after` them starts 170 ms later. | 0.5.0, three peers on six busy cores, `submit --array 1-1000000%200 --sleep 0` |
| Ten times more load than the pool can run | It kept at least 88% of its rate, and answered within 1.7 s. | 0.4.0, three peers on six cores |
| A shard owner is killed | Its lanes go on after 0.4 s. On overloaded cores a takeover has taken up to 4.6 s. | 0.3.0, `blackbox/run owner-killed owner-vanishes` |
| Machines go silent | In the next 5 s the worst lane's p99 start wait is at most 170 ms if 5% do, or a zone does, or it flaps. The longest wait is 246 ms, but for up to two tasks whose orders were in doubt. Slow disks in a zone leave the p99 at 9 ms. With two lossy machines the longest has been 0.5 to 1.2 s. | Simulated, 150 peers of which all or nine are stable, `allot sim-waits workloads/failover/*.json` |
| Two of five peers get 5% of a core | Others wait up to 5 s at first, and are unaffected after 15 s. | 0.5.0, cgroup quotas |
| An idle peer without shards | 0.4% of a core, and 120 MiB | 0.3.0 |
| Disk for each replica | About 75 bytes for a waiting or finished task of an array, and 4.3 KB with 4 KB of random output | 0.4.0, the size of `store/*.sst` after each of three jobs |

Slurm, the only rival with weighted shares, ran 133 to 163 commands a second on 12 busy cores, where a second team's median wait was 97 to 241 ms. RabbitMQ ran 4,400 to 5,000 there.

On 16 quiet cores, the p99 of a new pool's first 300 waits was 38 to 43 ms in 0.5.0, against a target of 15 ms.

Shortly before 0.5.0, the simulated share error was below 0.2% in `morning`, and at most 1.4% in `grabber`, `churn`, `stranded-budget` and `crowd`. In `short-of-cpu`, 98% of slots were busy, and one lane was 4.7% short of its starts. We gave these files 80 s each on 3dc43d60, which was too little.

On real peers with no spare CPU, every lane was within 5% in seeds 1, 4 and 10 of `blackbox/run drawn-mix`, which all have whole-peer tasks. Each ran once. Seed 4 failed two other checks: one task was charged 1 s too little, and three named no lane that they were slowed for.

On idle real cores, the slowest task within its sure share took 0 to 15% longer beside borrowers than alone, in three runs of `blackbox/run sure-share-keeps-pace`. One of their six cases **missed** the target of 10%.
