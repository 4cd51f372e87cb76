# Starts on separate machines, after 0.6.0

## The questions

One machine cannot answer these. With several peers on a core, a peer that waits for the CPU looks like a silent one, and the quick takeover rightly holds back. Nine stable peers and 4,000 workers under load collapsed on four cores, which says nothing of nine machines.

1. On 150 machines in three zones, 2 ms apart: what are the healthy wait, the wait of a job of 200, and the waits after 5% or a zone go silent? We ask it of 150 stable peers, as 0.6.0 was measured, and of nine with 141 workers.
2. Do nine stable peers with cores of their own carry 4,000 real worker-only peers at the target load? What are their CPU and links, the healthy wait, and the longest after 5% go silent?

The smallest cluster for both has nine machines of four cores, 141 of two, and one for the clients. For the second question each small machine runs 28 or 29 workers.

## The first runs

`blackbox/starts --sleep --per-s 20 --via python keyed jobless --job 200` ran once on each pool, with f9b82265 as the new build. The Python client had nine URLs. No run had a wrong answer, in 232,000 tasks.

| Median / worst lane's p99, ms | 0.6.0, 150 stable | New, 150 stable | New, 9 and 141 workers |
| --- | --- | --- | --- |
| Own keys, no job | 19 / 83 | 20 / 98 | 16 / 55 |
| Own keys, added to a job | 19 / 81 | 29 / 150 | 22 / 69 |
| No keys, added to a job | 20 / 88 | 27 / 92 | 22 / 58 |
| Three jobs of 200: p99 | 148 to 322 | 137 to 203 | 72 to 108 |

| Worst lane's p99; longest, ms | New, 150 stable | New, 9 and 141 workers |
| --- | --- | --- |
| 5% are cut off: own keys | not run | 95; 107 |
| The same, no keys | not run | 902; 1,046 |
| A zone is cut off: no job | 2,096; 2,561 | 979; 1,121 |
| The same, in a job | 2,540; 2,805 | 4,105; 5,191 |

- **The machines were much noisier than when 0.6.0 measured 13 / 29.** Their hosts withheld about as much CPU as the peers used, and `GET /healthz` alone took 4 / 10 ms. So only figures of one cluster can be compared.
- **A job's record costs a request 6 to 9 ms**, as it opens with a commit and settles with a call. We thought of sending the tasks before the opening is committed. That saves one round trip of three, but if the home and the gateway both failed, a half-sent job could read as whole. We kept the cost.
- A cut takes 1 to 2 s to reach every machine, and is one-way meanwhile. The simulator's cuts are instant, and gave 157; 273.
- With 150 stable peers the first probation came 0.8 s after the first ordinary suspicion. With nine, a healthy peer was passed over 3 s after the cut.

**The first run with 4,000 workers failed, by our own mistake.** A worker's JVM takes 8 s of CPU to start, half of it in the compiler, and then 1% of a core. We started 28 within 90 s on each machine of two cores, which were never idle again. Some 570 were suspects before the load began, so we took no waits. It still showed three things:

- The stable peers bore six to eight views a second and the full load on 0.4 to 0.6 of their protocol threads, with 3,100 sockets and 600 MB each. Installing views took 15% of that time, and half of that went to hashing and sorting the ring. `Ring.next` now keeps the points of the peers that stay.
- Young collections paused a stable peer for 8 to 30 ms, every 1.6 s.
- 54 sockets closed between their handshake and their greeting. Netty then recursed until the stack overflowed, and the link was never told of the failure (`HandoverTest`).

## The second runs

The questions: do the mends that followed hold on separate machines, when a zone stops at one instant? And what does a team that polls from 1,000 clients cost the others? On one machine the pollers' own CPU hid that.

One run of 2f19310a, on nine stable peers and 141 workers. Peers were stopped with SIGSTOP at an agreed instant. Each of 133,880 tasks got one right result, and none had to wait for a removal.

| Worst lane's p99; longest, ms | Start | Its acknowledgement (p99 of all) |
| --- | --- | --- |
| Healthy, no job | 59; 232 | 34; 86 |
| Healthy, in a job | 95; 517 | 75; 135 |
| 5% stop, a voter among them | 1,847; 1,861 | 418; 602 |
| A zone stops | 1,181; 1,393 | 252; 405 |
| Another zone stops | 420; 531 | 381; 528 |
| 1,000 clients poll a task each | 75; 259 | 60; 253 |
| They poll the status | 67; 244 | 46; 69 |
| They poll a list of 1,000 jobs | 894; 988 | 216; 481 |

The zones were passed over after 299 and 316 ms, and the single voter after 608.

**The long starts came after a quick acknowledgement, and were a new fault.** In the run's first half minute, before any fault, trickles waited up to 6 s on some of their shards. One stable machine's host was then withholding two of its four cores. The new pacing of starts took the trickles on such an owner for rivals, and gave a shard a pace of under half a task, which is none. Its backlog then made the lane look greedier still.

Making one simulated peer's starts costly did not show it. Stalling the peer for 50 ms in every 70 did, with a longest wait of 5.3 s (`StolenCpuTest`). A shard of a lane within its sure share now counts as congested only from eight claims on. That wait fell to 52 ms, and the worst of six such cases from 7.0 s to 298 ms.

## 4,000 workers

The second question was still open, so it ran again with 32 workers on each of 125 machines of four cores. The workers had only the quick compiler, which cuts a start from 8 s of CPU to 2.

It ran once, on the build with the mend for trickles. All 4,000 joined within 90 s, with no suspicion. Twelve lanes kept 96,000 commands of 50 ms to 10 minutes waiting for 32,000 slots. Each of 362,990 tasks got one right result.

| A stable peer, on average | Cores | Of that, its protocol thread | Sockets, at most | Memory, at most |
| --- | --- | --- | --- | --- |
| Idle | 0.15 | 0.14 | 1,740 | 280 MB |
| While the idle pool fills | 1.24 | 0.49, and up to 0.87 | 3,430 | 660 MB |
| Full, from 100 s on | 0.6 | 0.34 | 3,260, falling to 1,910 | 610 MB |

| Start wait, ms | Median | Worst lane's p99 | Longest |
| --- | --- | --- | --- |
| Healthy, no job | 18 | 91 | 311 |
| Healthy, in a job | 25 | 121 | 312 |
| Three jobs of 200 | 41 to 51 | 89 to 141 | 204 |
| 5% stop, a stable peer among them | 23 to 32 | 740 | 1,066 |
| A zone stops | 31 to 55 | 1,143 | 1,223 |
| The first 20 s of the load | 1,160 to 1,750 | 12,500 | 23,500 |
| The zone comes back | 23 to 33 | 3,000 | 12,600 |

- **The healthy tail has two causes.** About half of the waits over 100 ms were slow launches on a few crowded machines. Most others came in a dozen clumps of 100 to 230 ms. A recording of 22 s on one stable peer caught a full collection of 174 ms, which fits those.
- **After the first 20 s, every wait over 5 s that we read was a launch on one machine**, which took up to 36 s when its 32 workers all got work at once. Such a worker goes on taking tasks.
- **Filling an idle pool is a storm.** Six healthy stable peers were passed over in 14 s, and acknowledgements took up to 11 s. The pool was two minutes old, so its code was cold too.
- Both takeovers took 0.8 s, where 150 machines needed 0.3.

## Collectors for stable peers

The question: which collector gives a stable peer with 4,000 workers no long pause, and at what cost? Pauses on our crowded machine mean nothing. The same pool runs again, with another collector in each zone, and with the sentinels' patience falling faster.

One run of 03e7f699 had three stable peers with each collector. Each of 343,223 tasks got one right result.

| From 60 to 178 s, for each peer | Median pause | Pauses in all | Pauses over 50 ms | Cores | Memory |
| --- | --- | --- | --- | --- | --- |
| Parallel, the default | 4 to 5 ms | 740 to 930 ms | Two in all, of 155 and 227 ms | 0.52 to 0.62 | 550 MB |
| G1 | 6 to 7 ms | 270 to 560 ms | Two, of 138 and 154 ms | 0.46 to 0.69 | 575 to 760 MB |
| ZGC | None | 3 ms | None | 0.46 to 0.50 | 940 to 1,550 MB |

**Our own `HeapTrimmer` spoiled the trial.** It calls `System.gc()` on the protocol thread. That made both of G1's long pauses. Under ZGC it fired about 50 times, and held the thread for 0.3 to 0.8 s, so those peers were passed over again and again. The healthy p99 of the worst lane rose to between 192 and 380 ms.

We had guessed that a full old generation caused Parallel's long pauses. They came from the trimmer, and from the JVM's sweeps of compiled code. G1 without the trimmer should have neither. It is not the default yet, as it has not run so with 4,000 workers, and gave fewer short tasks below.

After 5% stopped, the worst p99 was 235 ms and the longest wait 250. But that stable peer was passed over only after 0.8 s, so it can have served none of the trickles. The zone was passed over after 0.23 s, and gave 693; 1,049.

## Short tasks on 80 machines

The question: do [kept offers](kept-offers.md) raise the rate on 80 machines of four cores? On one machine, 24 peers already share their cores.

Six machines kept 96,000 tasks of `short-tasks` outstanding on 32,000 slots. Each build ran once, in turn, on a new pool. The runs were stopped before their checks, so they show rates only.

| Thousands a second | Each 10 s | Mean | Log lines of suspicions and takeovers |
| --- | --- | --- | --- |
| 0.6.0 | 331, 359, 345, 346, 298, 365, 339 | 340 | 0 |
| 03e7f699 | 48, 126, 201, 278, 264, 169, 274 | 237 in the last five, when all six sent | 36 |
| The same with G1 | 138, 194, 206, 182, 188, 178, 248 | 191 | 53 |

**The new build is a third slower than 0.6.0.** The next question is which of three changes does it: quick takeovers, the pacing of starts, or kept offers.

**All three guesses were wrong.** With takeovers off, kept offers off, both, or those and the pacing, the means of 50 s were 154, 180, 120 and 166 thousand. In each run some peers' threads were full for seconds, and were suspected.

So we profiled every peer, and read the busiest two. They spent 70 and 79% of their time in `LaneTally.count`. At each grant, a decider walked all the grants that its shards had yet to obey. A slow decider reads no reports, so the list only grew. `PartState` now keeps running sums. We should have profiled first, which took one run where the guesses took four.

| With that mend, on another cluster, in turn | Thousands a second, each 10 s | Mean | Log lines of suspicions and takeovers |
| --- | --- | --- | --- |
| New | 138, 206, 231, 294, 329, 349 | 258 | 13 |
| 0.6.0 | 235, 278, 320, 294, 282, 292 | 283 | 0 |
| New | 241, 325, 316, 370, 317, 257 | 304 | 9 |

That is level with 0.6.0, and misses 500,000. Busy, healthy peers are still passed over now and then, which 0.6.0 never did. The same recount may have caused the storm when 4,000 workers were filled; that has not been run again.

All these clusters took 460 core-hours.

## G1 without the trimmer

Two questions are left for 4,000 workers. Does G1, with no `System.gc()`, shorten the healthy tail? And did the mended recount end the storm when an idle pool is filled? The same pool runs twice on one cluster, once with each collector on all nine stable peers.

Both ran 6ec30c84, once. We forgot to lengthen the backlogs' commands, so the pool finished about 6,700 a second, twelve times the target load. Each of 2,904,633 tasks got one right result.

| | Parallel, the default | G1, with a goal of 10 ms and no `System.gc()` |
| --- | --- | --- |
| Longest pause of each stable peer, in 105 s | 14, 21, and seven of 139 to 220 ms | 13 to 34 ms |
| Its cores; its memory | 0.72 to 0.90; 660 to 760 MB | 0.76 to 0.99; 680 to 1,110 MB |
| Healthy, no job: median; worst lane's p99 | 24; 181 | 27; 188 |
| Healthy, own keys in a job | 35; 193 | 42; 190 |
| Three jobs of 200: p99 | 64 to 152 | 115 to 226 |
| 5% stop: p99; longest | 378; 404 | 186; 247 |
| A zone stops | 381; 507 | 935; 1,001 |
| The first 20 s of the load | 6,970; 10,770 | 6,220; 8,360 |

**G1 ends the long pauses, and the tail stays as it was.** One pause in 100 s holds a peer for a five-hundredth of the time, too little to reach the p99. The medians rose by 3 to 7 ms, so Parallel stays.

**Filling the idle pool still delays others by seconds.** The p99 of acknowledgements fell from 9.4 s to between 1.4 and 2.9 s, and most of the wait now comes after them. Each machine of four cores then runs 32 cold workers that launch 256 commands at once, which may be the cause. These runs cannot tell.

## 150 machines, beside 0.6.0

The question: what are the waits on 150 machines now that trickles are not paced, and what are 0.6.0's under the same faults, on the same hosts? The second runs had that fault, and 0.6.0 has never met our faults or pollers on these noisy machines. One worker on each machine also shows whether filling a pool delays others when launches have CPU.

Each build ran once, in turn, with the same victims stopped by SIGSTOP at an agreed instant. These hosts were quiet: 0.6.0 had 12; 38 where it once had 19; 83. Each of 238,421 tasks got one right result.

| Worst lane, ms | 0.6.0, 150 stable peers | 6ec30c84, 9 and 141 workers |
| --- | --- | --- |
| Healthy, no job: median; p99 | 12; 38 | 11; 24 |
| Healthy, own keys in a job | 12; 40 | 14; 31 |
| Three jobs of 200: p99 | 143, 69, 72 | 52, 43, 44 |
| 5% stop, a stable peer among them: p99; longest | 2,335; 3,248 | 98; 173 |
| A zone stops | 2,554; 3,419, and four tasks on lost peers up to 13,881 | 228; 243 |
| Another zone stops, 35 s after that one came back | not run | 139; 162 |
| 1,000 clients poll a task each: p99 | 47 | 49 |
| They poll the status | 57 | 59 |
| They poll a list of 1,000 jobs | 78 | 403 |
| The first 20 s of the load: p99; longest | 651; 1,156 | 439; 675 |

- The silent peers were passed over after 252, 181 and 187 ms. A window has about 120 tasks of each lane, so its p99 is nearly its longest wait.
- **Polled lists of jobs cost more than in 0.6.0.** Nine peers now answer for all shards, where 150 did. Their protocol threads stayed under half busy, but one host withheld a core just then, and one healthy peer was passed over. We did not separate the two causes.
- The healthy p99 still misses 20 ms. The medians are at [the floor](silent-workers-and-lost-packets.md) of a way through a gateway and a home, which is 11 ms, or 15.5 in a job.
- With a machine for each worker, filling the pool delays others by under a second, and less than in 0.6.0.
