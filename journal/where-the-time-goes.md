# Where the time goes at full size

## The question

Urgent starts, the relief of slow stable peers and bulk work were built and timed in the simulator and on one machine, where a few peers saturate the cores. Neither says what a start waits for among 4,000 real workers, with real links between them. So, before more is sped up:

1. In each phase of a site's day, how far is the start wait from the least that these machines allow?
2. Are the machines computing, sending, on disk or waiting meanwhile?
3. Why are the slowest starts slow: a slow machine, more work, a fault, or waiting for others?

The smallest cluster that answers it is that of the run of 0.8.0, which also makes the two comparable: nine stable peers with four cores each, 125 machines of four cores with 32 workers each, two for the workers that join, and one for the clients.

## The first run

`blackbox/starts --phases --sleep --per-s 20 --via jobless keyed` ran once on e307ec09f. Sixty teams sent commands that sleep for 50 ms to 10 minutes, and six lanes far under their shares sent 20 a second each, three of them to jobs. Each of 1,442,014 tasks got one right result. The run cost 243 core-hours.

The machines are virtual, their traffic is tunnelled on their own cores, and their hosts withheld up to half of the CPU of a few. Each worker machine carries 256 slots on four cores, so workers have a 64th of the CPU that a real site would give them.

**Method.** Every machine logged its CPU, disk and traffic each second. A process of real-time priority timed datagrams to the stable machines. The stable peers logged their pauses, and ran under async-profiler at 200 samples a second, which costs them a little.

**The limit** of a start is 8 ms. It needs six hops of 1 ms: to a gateway, to the owner, to the replicas and back, to the worker, and the command's report. A sync takes 0.5 ms, and bash 1.7 ms. *Bare* is the same sum, drawn from the datagrams that were timed in that phase. It includes what our own packets do to the tunnels, so it lies above the true limit.

| Phase, and starts a second | Wait: median; p99, ms | Bare | Target p99 | 0.8.0's p99 | Stable machines: computing, in the kernel, disk, idle | Their protocol thread: running; waiting for a core | Worker machines: computing, in the kernel, idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Idle, and a minute old: 120 | 40; 567 | 14; 34 | 60 | 68 | 13, 21, 1, 55% | 30; 7% | 7, 6, 86% |
| Surge, 20 s: 4,400 | 397; 8,946 | 20; 44 | 500 | 10,900 | 44, 26, 1, 27% | 67; 19% | 55, 34, 9% |
| Steady: 615 | 40; 151 | 13; 24 | 60 | 222 | 17, 29, 2, 46% | 48; 12% | 25, 19, 55% |
| 50 leave and 50 join: 540 | 33; 184 | 12; 24 | 100 | 4,000 | 15, 26, 2, 54% | 46; 9% | 21, 17, 61% |
| A zone is cut off, 80 s: 390 | 43; 610 | 12; 29 | | 653 | 17, 24, 2, 54% | 46; 7% | 21, 15, 63% |
| It comes back, 30 s: 1,040 | 82; 2,848 | 14; 42 | 250 | 2,600 | 19, 25, 1, 52% | 40; 10%, and 70; 14% on three | 26, 19, 53% |
| Short tasks: 4,400 | 79; 579 | 18; 91 | 100 | 677 | 20, 30, 1, 43% | 58; 11% | 24, 21, 54% |

The p99 is the worst lane's. Machines are given by their median, and what is missing from 100% was withheld by the host. Nearly all of a stable machine's time in the kernel is sending and receiving. 0.8.0 ran on other machines, with half as many such lanes, so only large differences count.

In the surge, half of the machines had started 256 commands after 6.2 s, 90% after 10.0 s, and the last after 12.9 s. The backlogs themselves arrived over 8 s, and the cores could have made those launches in 0.2 s. The last machines had no idle time left, and their hosts withheld under a tenth.

**Why the slowest 1% were slow**

| Phase | Before the shard had the task, or after the command began | Delivery to the worker | Launch | Commit | Turned away by a worker | What they had in common |
| --- | --- | --- | --- | --- | --- | --- |
| Idle | 62% | 9% | 3% | 12% | 11% | Most came in the first 5 s, on cold code. A stable peer was passed over then. |
| Surge | 21% | 40% | 22% | 1% | 7% | Workers' cores were full, and some answered no ping for 3 s. |
| Steady | 36% | 22% | 25% | 7% | 4% | A quarter ran on the ten machines that lost over a tenth of their CPU, which got 6% of all. |
| Churn | 48% | 23% | 9% | 8% | 8% | Half met a full collection on a stable peer, against 5% of all. |
| Return | 60% | 8% | 1% | 6% | 23% | Three stable peers had most of the shards. Three were returning, one had been relieved, and two were passed over while handshakes and the compiler took their cores. |
| Short tasks | 60% | 15% | 3% | 13% | 8% | The tunnels were queueing. A bare round trip had a p99 of 89 ms. |

So no machine was full outside the surge. A start mostly waited for other peers: for nine hops where six would do, and at each for a protocol thread that was half busy.

**What it showed, worst first**

1. **Full collections stop a stable peer for 200 to 400 ms,** every few minutes. Of the 14 times that a running stable peer was passed over as silent, 8 came within 0.1 s of one. Three more came a second after a peer had been given its shards back, and had it relieved for a minute or more.
2. **An urgent task's notice, answer and orders each passed through the worker's home.**
3. **The protocol thread was 30% busy on an idle pool,** and a quarter of its time went into sockets and TLS. Its cost is the number of packets.
4. **Each view stopped every stable peer for 14 ms,** and for up to 50 when its cores were contended. A surge or a return brings two or three views a second.
5. **Workers spent 1.3 of four cores on watching 256 sleeping commands.**

**Shares** were 6.8% off from the steady phase on, which fails the benchmark's check. The median lane was 0.4% off, and only two were over 2%. They were the first two small lanes to reach the idle pool, and took five times their due. Commands that only sleep lose nothing by being slowed, and are charged in full, so that took four minutes to drain. Over the first ten minutes those lanes were 39 and 37% over, and the median lane 1.6% off. That is the stated limit for borrowers that only sleep. 0.8.0's run measured progress in another way, so the two cannot be compared.

The cut of 80 s made 3,344 commands run again, where two cuts made 12,000 do so in 0.8.0.

## The second question

Which collector suits a stable peer of such a pool, and does its protocol thread wait less for a core if it asks Linux for short slices? Only this load fills a stable peer's heap with thousands of links and claims while it has cores of its own. So the same cluster runs a shorter day, with four collectors side by side on the nine stable peers, and with the threads' settings changed every 8 s.

**That run was spoiled, by a mistake that this journal had already recorded.** The full collections were not the collector's. Our own `HeapTrimmer` asks for them, under any collector, and under ZGC and Shenandoah it held the protocol thread for 0.5 s about twice a minute. [An earlier trial](separate-machines.md#collectors-for-stable-peers) had failed in just that way, and we had not read it. The steady p99 was 1,855 ms. The run cost 157 core-hours, and still showed three things:

- **A new way to read cached rows took some for empty.** RocksDB's `keyMayExist` can answer with an empty value. Fourteen shards were quarantined in turn, and 6,541 results could not be read at the end. The simulator's store has no such answer, and no test on a real store had met it.
- **Short slices and `nice` gained nothing.** The protocol threads waited for a core for 15.7% as long as they ran with the defaults, 15.9% with slices of 0.3 ms, and 16.4% with the compilers and handshakes at nice 10 too. Neither is adopted.
- **G1 with a goal of 10 ms was the worst.** It kept its young generation small, and stood still for 2 to 17% of the time, where the parallel collector did for 1 to 5%.

## The third question

It is the second again, with the trimmer left to the parallel collector, and with no goal for G1's pauses.

One run of half the day had three stable peers with each collector. Each of 1,293,683 tasks got one right result, and shares were within 2.9%. It cost 151 core-hours.

| For each peer | Pauses over 90 ms | Time paused: steady; at 8,000 starts a second | Protocol thread, steady | Optimising compiler, in 5 minutes | Memory |
| --- | --- | --- | --- | --- | --- |
| Parallel, in the second run | Four, of 200 to 370 ms | 1.1; 2.7% | 48 to 56% | 65 to 88 s | 960 to 1,020 MB |
| **G1** | None | 0.4; 2.1% | 51 to 56% | 82 to 88 s | 770 to 870 MB |
| ZGC | None | None | 49 to 59% | 80 to 98 s | 1,450 to 1,470 MB |
| Shenandoah, generational | None | None | 51 to 60% | 112 to 178 s | 1,590 to 1,700 MB |

ZGC cannot use the ahead-of-time cache, and all three of its peers were passed over at the first requests. G1 has no long pause and the least memory, so a stable peer with `--slots 0` now has it. Other peers keep the parallel collector, whose full collections are short in a small pool, and which finished more short tasks in the earlier trial.

The waits of this run say little, as the hosts of two stable machines withheld up to half of their CPU, and a bare round trip had a p99 of 31 to 121 ms. The steady median and p99 were 33 and 236 ms, and 62 and 399 at 8,000 starts a second. After the zone's return they were 519 and 6,793.

## The fourth question

Does the design carry 10,000 workers, 1,000 busy lanes, 5,600 starts a second and ten million waiting tasks, on 15 stable peers? On one machine the peers alone took 24 cores, and the load was never stored. The smallest cluster gives four cores to each stable peer, and has 13 machines with up to 800 workers in one process, whose tasks are synthetic.

One run of 7a5ea73f7 cost 26 core-hours. Its 1,000 lanes had weights of 1 to 3, and tasks of 1 to 27.5 s. Three more lanes each sent 20 tasks of no length a second, and timed the acknowledgement and the result, which takes a second call.

| 10,010 workers, 80,080 slots | Measured | Target |
| --- | --- | --- |
| Tasks stored | 12.5 million in 330 s, at 57,000 a second once warm, beside the running ones | Ten million waiting |
| Slots in use, in the last four minutes | 98.6 to 99.4%, which by the tasks' mean length is 5,600 starts a second | 5,600 |
| Acknowledgement, in spans of 30 s after the sending | Median 31 to 97 ms, and p99 144 to 1,933 | |
| Result, likewise | Median 68 to 222 ms, and p99 259 to 4,287 | |
| Protocol threads of the 13 peers that kept their duties | 62 to 76% busy, and 14 to 27% before the load | Under 50%: **missed** |
| A stable peer's memory; its folder | 780 to 1,450 MB; 550 to 710 MB | |
| G1's pauses | Median 16 ms, and p99 62. Its remark phase took up to 234. | |

**The design carries that size, but not quickly.** Every task of the three small lanes succeeded. Two stable machines lost 61 and 31% of their CPU to their hosts. The first stayed relieved. The second was passed over and relieved five times in five minutes, as it relapsed on getting its shards back.

We lost that run's ledgers and single times, by giving the cluster back before we saw that their fetch had failed. So its shares are not known, and the backlogs' results were not checked. It kept no old results and no jobs, so it is not the whole target.

## The fifth question

It is the first again, on the code that all these led to, and with the whole day.

One run of 7a5ea73f7 cost 226 core-hours. Each of 1,509,998 tasks got one right result. The waits are the benchmark's own, for all six lanes. The file of single times was fetched before it was whole, so the last column rests on four of them, and the machines' filling is not known.

| Phase | Median; p99 in ms, first run | Now | Bare | Target p99 | Stable machines: computing, in the kernel, disk, idle | Their protocol thread: running; waiting for a core | Worker machines: computing, in the kernel, idle | Most of the slowest 1% went into |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Idle | 40; 567 | 29; 106 | 10; 15 | 60 | 13, 15, 1, 68% | 26; 3% | 7, 5, 88% | The way to the shard |
| Surge | 397; 8,946 | 315; 2,894 | 12; 25 | 500 | 47, 25, 1, 27% | 72; 15% | 49, 29, 19% | That, refusals and launches |
| Steady | 40; 151 | 34; **262** | 11; 27 | 60 | 18, 27, 2, 49% | 50; 11% | 33, 25, 41% | That and launches |
| Churn | 33; 184 | 26; 164 | 11; 28 | 100 | 15, 25, 2, 56% | 45; 8% | 18, 17, 64% | That, commits and delivery |
| Cut | 43; 610 | 29; 303 | 12; 21 | | 17, 22, 2, 52% | 48; 8% | 16, 14, 70% | That and commits |
| Return | 82; 2,848 | 41; **3,836** | 14; 36 | 250 | 28, 26, 1, 42% | 53; 13% | 17, 15, 67% | That, refusals and commits |
| The next five minutes | 33; 293 | 24; 103 | 11; 21 | | 17, 25, 2, 55% | 50; 8% | 14, 14, 71% | That. Half ran on machines that lost CPU to their hosts, which got 12% of all. |
| 4,500 starts a second | 79; 579 | 34; 191 | 12; 26 | 100 | 23, 27, 2, 46% | 59; 12% | 19, 19, 61% | That and commits |

The two runs had other machines, and many changes lie between them, so no gain can be given to one change. Every target is missed. The median is three to four times the limit of 8 ms, outside the surge and the return. Running stable peers were passed over 7 times, against 14.

Sending a trickle to workers with a direct link was timed alone in the simulator, with 400 workers and one seed. The median fell from 9 to 7 ms, and the p99 from 20 to 18.

**Shares were worse, and the steady phase with them.** From the steady phase on, the worst team was 27.1% off, which fails the benchmark's check. After the surge the backlogs were charged for 49,800 slots of 32,000, against 39,400 in the first run, so far more sleeping borrowers had been started than there were slots. They were still 42,700 in the steady phase, when the worst team was 82% off, and workers' machines were busier than in the first run. Once those had ended, shares were within 1.8 and 2.8%. We did not find why the surge started more of them. The order in which the teams arrive is drawn anew in each run, and the run of half a day, with most of the same code, was within 2.9%.

## The sixth question

Does [the limit on a surge's first comers](surges.md) bring shares within 5% on 4,000 real workers, and what does it do to the waits? One machine cannot launch a surge of 32,000 commands in seconds, and a smaller cluster could not be set beside the two whole days above. So the cluster is the same, and the day ends ten minutes after the surge began.

One run of 184c12aa3 cost 145 core-hours. Each of 612,076 tasks got one right result. It had no profiler and no probe of bare round trips, and the zone came back 3.5 s into its phase. The hosts of two stable machines withheld 10 and 17% of their CPU in the steady phase.

| Phase | Median; p99 in ms, last run | Now | Slots held, last run; now | The worst team is off by, last run; now | Stable machines: computing, in the kernel, disk, idle | Their protocol thread: running; waiting for a core | Worker machines: computing, in the kernel, idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Idle | 29; 106 | 31; 133 | | | 10, 15, 3, 71% | 27; 2% | 7, 5, 88% |
| Surge | 315; 2,894 | 236; **4,424** | 22,700; 27,800 | 710; 470% | 40, 26, 2, 31% | 74; 11% | 52, 31, 15% |
| The next 55 s | 119; 2,389 | 82; 1,743 | 49,800; **50,600** | 248; 103% | | | |
| Steady | 34; 262 | 32; 213 | 42,700; 41,900 | 82; 14% | 15, 28, 4, 53% | 48; 8% | 29, 21, 49% |
| Churn | 26; 164 | 23; 171 | 34,600; 32,600 | 10.5; 2.2% | 13, 24, 5, 60% | 39; 5% | 14, 13, 72% |
| Cut | 29; 303 | 21; 197 | | | 12, 20, 4, 63% | 37; 3% | 14, 12, 74% |
| Return | 41; 3,836 | 38; **5,054** | | | 23, 26, 3, 47% | 46; 11% | 18, 16, 64% |

**The answer is no.** The worst team was 29.8% off over the ten minutes from the surge, and 6.3% over the nine from the steady phase. The two whole days had 6.8 and 27.1% from that phase on, over 14 minutes, so this run is within what the draw gives.

The simulator had predicted 1.2 times the slots and two shares for a first comer. The real pool held 1.58 times its slots, as before, and one team had 5.7 shares in the surge. We did not trace the difference. Our guess is that real clients take many seconds to send their backlogs, so that a lane's demand passes twice its sure share late, and that rushes then lie too far apart to count as one surge. The limit stays for what it gains in the simulator, where the orders of arrival are paired.

## What stood in the way of 0.9.0

1. **A returning zone saturates the stable peers' protocol threads for about ten seconds.** In the third run they ran for 70% of that time and waited for a core for 20%, beside handshakes and the compiler. All 1,300 workers are admitted within seconds, and everything waits in one order behind their refilling. Admitting about 128 a second [gained little in the simulator](surges.md#a-returning-zone).
2. **A surge starts too many borrowers,** as above. [A limit on first comers](surges.md) ends that in the simulator, and not on real machines. Give `SurgeFigures` the real clients' pace of sending first.
3. **The protocol thread is half busy at any load,** and a start passes it six times or more. Its profile is flat: sockets and TLS take 20 to 25%, the codec about 8%, the gate for workers 5%, and rehearsed reads 4%. It is 26% busy at 120 starts a second, so most of that is the cost of waking with cold caches for one small message.
4. **A peer that takes several shards back opens them in one turn,** which took 70 to 180 ms, and is then taken for silent. Two fifths of that was rebuilding the ring for each shard, which is gone. The rest should be spread over turns.
5. **A job costs a start two more round trips and a commit,** which was 2 to 10 ms at the median.

## The seventh question

How much of the wait belongs to the stable peers, and how much to workers that had a 64th of a machine? And what does each change to the stable peers gain by itself? On one machine, nine stable peers and their clients take each other's cores, and a hop costs nothing.

The smallest cluster has nine stable peers of four cores in three zones, six such machines with 665 hollow workers each, three with one real worker each, and one for the clients. A hollow worker, from `allot bench-workers`, has the real protocol, links and certificate, and acts out its commands. Each build runs a short day of `blackbox/starts`.

**Two runs were spoiled, and showed a bug.** The hollow workers' machines were full on an idle pool, and it never filled. We guessed that 665 workers were too many for four cores. A profile showed that [each TLS context stretched a password](bugs/tls-contexts-stalled-workers.md) for up to 100 ms, on the protocol thread. A worker that stalled was out of touch, so it renewed its certificate, and built its contexts again. Crowded real workers of 0.9.0 had the same circle. With the stretching turned off, the renewals still filled those machines, so we doubled their number.

Then two builds of the stable peers ran once each, with the same 4,008 hollow workers. Each of 636,337 tasks got one right result. All of this cost 50 core-hours.

| Median; worst lane's p99, ms | 0.9.0 with crowded real workers, above | 0.9.0 with hollow workers | With the new `Pacer` and the link thread (af682cc57) |
| --- | --- | --- | --- |
| Surge | 236; 4,424 | 114; 776 | 47; 537 |
| The next 25 s | | 47; 422 | 20; 101 |
| Steady | 32; 213 | 33; 800, or about 140 but for a cut that came 2 s early | 29; 127 |
| The zone's return | 38; 5,054 | 46; 1,950 | 28; 676 |
| Steady: the protocol thread | 48% | 51% | 34%, and 12% for the links |
| Steady: a bare round trip, median | | 2.4 | 6.2 |
| Slots held after the surge, of 32,000 | 50,600 | 51,900 | 34,100 |

**So the steady wait was the stable peers', and five sixths of the surge's tail was the crowded workers'.** The three workers with machines of their own ran 18 urgent tasks in 0.9.0's steady phase, whose median of 30 ms was like the others'.

The last column is not a fair measure of its two changes. The client's host withheld 39% of its CPU in the steady phase, and 0.9.0's pool carried half as many sleeping tasks again. Other hosts withheld up to 60%. We had meant to time each change on this cluster, and gave that up, as two runs differed more by their hosts than by their builds. The entries on [the steady start](steady-starts.md), [the link thread](link-thread.md), [views](cheap-views.md), [returning workers](returning-workers.md) and [surges](starts-in-a-surge.md) have what each change gains alone, mostly as counts and CPU time.

## The eighth question

What breaks at 10,000 workers, 1,000 busy lanes and 5,600 starts a second, when a stable peer fails at the peak? Is every answer right, and do the shares hold? The fourth run lost its ledgers and had no fault. The smallest cluster has 15 stable peers, 24 machines with 417 hollow workers each, as 666 filled a machine of four cores, and one for the clients.

Three builds ran once each, for 92 core-hours in all. The thousand teams had Zipf weights and a job each, and kept 240,000 commands of 50 ms to 96 s waiting. Each of 4,143,388 tasks got one right result, and none ran again.

**The first run found a bug.** In the surge, every request of one small lane into its job hung for 30 to 45 s, while tasks in no job started. We first guessed at a pause that was charged to one owner of bulk work, and then at the client's connections. The second run logged the client's calls, and showed refusals for overload. [The lane's calls had waited their turn among a thousand others'](bugs/a-small-lanes-job-waited-its-turn-among-a-thousand.md). Making a token for each team also took 200 s, as [each went to every worker with all the others](bugs/each-new-token-sent-all-tokens-to-every-worker.md).

| 10,032 workers, and starts a second | First run, f6cee61c5: median; worst lane's p99, ms | Third, 2ce638155 | Its bare round trip: median; p99 | Its stable machines: computing, in the kernel, disk, idle | Their protocol thread: running; waiting for a core |
| --- | --- | --- | --- | --- | --- |
| Idle: 120 | 18; 508 | 22; 530 | 4.2; 21 | 11, 13, 1, 74% | 18; 2% |
| Surge, 20 s: 8,800 | 177; 44,992 | 177; 1,729 | 5.4; 29 | 47, 25, 1, 25% | 75; 17% |
| Steady: 6,300 | 43; 1,968 | 21; 123 | 1.4; 6.6 | 26, 31, 3, 37% | 62; 19% |
| A stable peer falls silent, and is removed: 6,400 | 31; 419 | 18; 152 | 1.4; 6.5 | 24, 30, 3, 40% | 60; 17% |
| It comes back, and is filled: 6,400 | 35; 220 | 19; 191 | 1.3; 8.4 | 24, 30, 4, 41% | 58; 16% |

That is 23 million commands an hour. In the third run the longest wait after the failure was 498 ms. Half of the workers had started eight commands 7.5 s into the surge, 90% after 19.4 s, and the last after 25.9 s. The worst team that was due 20 slots or more was 4.1% off over the 150 s from the steady phase, and 8.7% over the 210 s from the surge. No run lasted the ten minutes of the promise, and none had ten million waiting tasks or old results.

A stable peer took 1.3 GB, and sent and heard 68,000 segments a second. Four sound ones were passed over for a second or two, and in the first run six times.

## The ninth question

It is the first again, on the code that the last two led to. It also asks whether the shares hold for the ten minutes from a surge, and how soon starts are quick again after all stable peers lose power. Hollow workers launch nothing, so only real ones can answer it. The cluster is that of the first run, so that the two can be set side by side.

One run of 3ee59739f cost 182 core-hours. Each of 699,271 tasks got one right result. Nothing failed in the ten minutes from the surge. Then a zone was cut off for 80 s, and 40 s after its return all stable peers lost power for 45 s. Three of them ran under async-profiler. The host of one withheld half of its CPU for the first six minutes, and it was relieved for most of that time.

**The limit** is 8 ms, as in the first run, and 13 for a start into a job, whose record takes four more hops and a sync. Half of these starts are such. The bare figures here are single round trips, of which a start needs three or five.

| Phase, and starts a second | Median; worst lane's p99, ms: 0.9.0 | Now | Medians: no job; in a job | Bare round trip: median; p99 | Stable machines: computing, in the kernel, disk, idle | Protocol thread, and links: running; waiting for a core | Worker machines: computing, in the kernel, idle | Most of the slowest 1% went into |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Idle: 120 | 31; 133 | 27; 122 | 25; 30 | 2.8; 28 | 9, 14, 2, 70% | 18; 2%, and 10; 2% | 5, 3, 91% | Delivery and launches, on workers that had run nothing |
| Surge: 3,800 | 236; 4,424 | 33; 514 | 28; 41 | 2.9; 41 | 31, 27, 3, 37% | 54; 17%, and 15; 15% | 31, 17, 51% | Launches and their reports, on crowded machines: 537 of 660 ms |
| The next 55 s: 880 | 82; 1,743 | 19; 71 | 16; 22 | 2.6; 32 | 12, 19, 4, 58% | 30; 4%, and 10; 3% | 11, 9, 78% | Launches and delivery |
| Steady: 600 | 32; 213 | **15.6; 65** | 13; 18 | 2.0; 25 | 10, 17, 3, 63% | 26; 3%, and 9; 2% | 10, 8, 80% | The same. 58% ran on the 17 machines that lost over a tenth of their CPU, which got 13% of all. |
| The next 285 s: 600 | | 15.9; 88 | 13; 18 | 2.4; 13 | 10, 18, 3, 64% | 26; 3%, and 9; 2% | 9, 9, 80% | No one stage |
| Cut: 400 | 21; 197 | 18; 92, and 412 in its first 5 s | 14; 21 | 2.2; 10 | 10, 17, 3, 66% | 27; 3%, and 10; 2% | 10, 8, 78% | Jobs' records, until the takeover |
| Return: 1,100 | 38; 5,054 | 18; **1,063** | 15; 21 | 2.0; 9 | 17, 23, 3, 50% | 33; 10%, and 14; 9% | 12, 11, 72% | Commits, of the job's record and of the task: 792 of 870 ms |

The column for 0.9.0 is the sixth run, on other hosts. A typical steady start spent 2.1 ms on its way from the client, 0.6 at the gateway's threads and to the owner, 3.1 on its job's record, averaged over both kinds, 3.3 on its commit, 3.4 on its launch, and 3.3 on delivery and the report. **So the median is within twice the limit for each kind,** and no machine was full.

In the surge, half of the machines had started 256 commands after 7.9 s, 90% after 9.8 s, and the last after 14.3 s. The backlogs arrived over 8 s.

**Shares hold.** The backlogs held 31,988 of 32,000 slots after the surge, where 0.9.0's held 50,600. The worst team was 0.9% off over the ten minutes from the surge, against 29.8%. With tasks credited as they end it was 9.3%, and 3.1% over the 755 s from the steady phase, faults included. In the first span a quarter of the slot-time belonged to tasks that had yet to end. We did not check how much of the 9.3% is the chance of a small team's lengths.

**After the power cut,** the stable peers listened within 1.6 s of each other, and the first task started 4 s later. No worker was suspected. The clients had some 5,000 requests waiting. The median was back at 24 ms 28 s after the peers listened. The p99 was 430 to 920 ms from 38 to 53 s, and under 90 afterwards. Sound stable peers were passed over four times in that minute. In all, 3,703 tasks ran again. We did not record when, but only the cut removed any worker.

## The tenth question

The rule for a surge changed once more after that run (ee212ca25), and one draw of the teams' arrivals says little. Do the shares hold again, on the last code? The cluster of the seventh question is enough, as hollow workers showed 0.9.0's fault too.

**They do.** One run of 270e2941c cost 20 core-hours, and had no fault and no profiler. Each of 542,172 tasks got one right result. The worst team was 0.5% off over the ten minutes from the surge, and under 0.05% from the steady phase on. With tasks credited as they end it was 7.7 and 8.2%. As the slot-time was exact in that second span, this error comes from which of a small team's long tasks happen to end in it.

| Median; worst lane's p99, ms | 0.9.0, in the seventh question | Now | Target p99 |
| --- | --- | --- | --- |
| Surge | 114; 776 | 24; 210 | 500 |
| Steady | 33; about 140 | 13.9; 40 | 60 |
| The next 285 s | | 14.2; 66 | 60 |
| Steady: a bare round trip, median; p99 | 2.4; 16 | 2.0; 6.2 | |

These hosts were quieter, and a hollow launch takes a fixed 2 ms. The idle pool's first 5 s had a p99 of 1,835 ms, in delivery and launches, and its next 10 s under 40. Every hollow run had such a start. We guess at hollow workers' cold code, as 167 share a process, and real workers had 195.

The 500 random workloads of the guard for shares (seeds 960001 to 960500) ran on the same scheduler. 29 fail, against 30 on 0.9.0. In 22 a lane is over 5% off, and in five a backlog gets under half its due.

## What stands in the way now

- **A zone's return misses its target fourfold, for four seconds.** The p99 of those seconds was 339, 1,249, 799 and 664 ms, and nine tenths of that was commits. Handshakes took only 6% of a core, so they are no longer the cause. Three stable peers and 1,312 workers were admitted within four seconds, by 19 views, while shards were copied and 10,000 slots refilled. We did not separate these. The next step is to time a commit's own stages then.
- **A start into a job pays for two commits in a row.** That is 5 ms of its median here, and 15 at 10,000 workers. [Overlapping them](steady-starts.md#what-stands-in-the-way) needs tentative tasks.
- **The steady tail is mostly the hosts'.** A bare round trip had a p99 of 13 to 25 ms, and a start needs three or five. With a bare p99 of 6 ms, and hollow workers, the worst lane had 40.
- **At 10,000 workers the protocol thread is 62% busy, and waits for a core a third as long.** The kernel takes another 1.2 cores for 68,000 segments a second. No function stands out in the profile, so fewer packets must come first.
- **A surge at that size runs on cold code.** The optimising compiler takes two thirds of a core, turns grow long, and [sound peers are passed over](starts-in-a-surge.md).
