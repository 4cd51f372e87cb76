# Faults at the peak: 4,000 peers, eight to a core

**Problem.** On 0.4.0, killing 5% of 4,000 peers stalled every shard that we watched, a healthy pool changed its view every 2 s, and a waking team needed 80 s.
The causes were not known. **The healthy pool now rests, but a crash still stalls it for seconds.**

**Method.** Virtual machines of 4 cores with 32 peers each, loaded by `blackbox/starts --sleep`, with each thread's CPU sampled every second on some of them. Their speeds differed, and eight took a minute longer to start their peers.
Simulated figures are from `PeakFigures` and earlier forms of it, with one seed. It counts messages well. It did not reproduce the real stall after a kill, as it knows no compiler.

## The run

One run, of cc208347 with [four disks](four-disks.md) merged in, and all peers on the flags of `conf/crowded.jvm.options`. It lacks the direct links to owners and the shard that stays loaded, which came later.
[Performance](../docs/performance.md) has its waits. 0.4.0 was not run again, and the changes below were not timed apart at this size.

| | 0.4.0 | now | target |
| --- | --- | --- | --- |
| Healthy p99 | 124 ms | 66 ms; 108 in the first 100 s, then 48 to 64 | 40 |
| Peers that called themselves slow in ten minutes | 238 times | none | |
| Views in ten minutes | about 300 | 10, a minute apart | 5 |
| p99 in the minute after the kill | 7.7 s | 4.8 s | 0.5 |
| Longest wait while a third is cut off | 52 s | 19 s | 3 |
| p99 in the 55 s after healing | 13.7 s, over a minute | 3.5 s | 1 |
| Taking nine tenths of the slots back | 80 s | accepted in 9 s, 97% started in 15, all in 20 | 10 |

The mint makes a view a minute, which accounts for the ten. Five would take rounds of two minutes, which we did not try. The healthy p99 of the acknowledgement alone is 32 ms, and of the launch 27.
While the slots were taken back, other teams had a p99 of 22 s, which we did not trace. The short tasks were synthetic, and their history was not judged.

## What took the CPU

A first run, of 2,016 peers on c03224a8, never recovered from its own start: the machines were full for four minutes, and a backlog's first request was not accepted in two.

| thread | that run | the run above, healthy |
| --- | --- | --- |
| The optimising compiler | 40% in the first minute, 20% in the fourth | 1% |
| Watching sleeping commands | 15 to 30% | 9 to 11% |
| The protocol | 12% | 8 to 9% |

**The compiler.** The training marks some 750 methods for it, and each is compiled after 2,048 calls, in all peers at about the same time. One peer for each row, side by side in a pool, with 8 sleeping commands and a view a second:

| first minute | optimising compiler | protocol thread |
| --- | --- | --- |
| As it was | 7.6 s | 1.3 s |
| Methods without training wait ten times as long | 2.1 | 1.3 |
| Trained methods wait for 65,536 calls | 1.0 | 1.2 |
| **Both** | under 0.8 | 1.3 |
| No optimising compiler, which [costs a busy peer a third](jvm-flags.md) | 0 | 1.1 |

**Wrong guess: that a busy peer would not notice** (14b071df gave the flags to all). Three runs of each in turn, on 8 quiet cores, from 20 to 40 s into the load:

| | as it was | waiting |
| --- | --- | --- |
| `short-tasks` on 3 peers, a second | 40,100, 42,600, 41,100 | 34,700, 36,100, 34,900 |
| `main-job` on 8 peers, p99 in ms | 11.1, 10.3, 11.5 | 28.6, 14.2, 13.5 |
| `/bin/true` a second, a new pool's second burst | 2,470, 3,160, 2,350 | 3,090, 2,510, 3,040 |

So the launcher now adds them only on a machine with over two peers a core (bfcecb23). There the first peers compile as before, which we have not run at scale. `allot up` and `allot bench` do not use the launcher for their peers.

**Sleeping commands** were looked at twenty times a second, half of those by a walk of `/proc`. Their CPU is now read from the cgroup, and less often the longer they sleep (22b57f44).
Memory is still read ten times a second, which is most of what is left. Reading it less often would let a lender in on a stale figure. With nine tenths of the slots taken back, watching took a third of the machines.

## What a view costs

About 4 ms of each peer that holds no shard, or 30 ms of all four cores of a machine. Under half is in building and installing the view. The rest is the flood: seven copies to decode, and seven to send.

The kill's 192 suspects came in 17 views over 3.3 s. With the new links that took the machines from 31% busy to about 80%, and the busiest tenth past 92%.
About ten healthy peers were then suspected, and the pool needed 9 s in all. We believe that those were busy owners, but profiled none. Left to try, in this order:

- Fewer views for one crash. Reports of refused connections skip the spacing between views, and arrive over seconds.
- An owner hashes and sorts all members for each view, to make its ring.
- A flood to four neighbours instead of eight.
- A new owner opens some 125 links before its shard and the peers that it is home to are served.

## Storms that follow a fault

| cause | mend | simulated, before and after |
| --- | --- | --- |
| A task pushed at a dead peer waited 15 s for its removal | The worker answers a notice first (f8b9aa73) | Longest wait in a cut: 16 to 18 s at 1,000 peers; 6 to 7 s at 600 |
| Lost runs are credited to their lanes, so every lane seemed far behind, and pushed at full peers | Credit that all have calls nothing (1470de1b) | A third of 400 killed: 24,800 pushes in 10 s; 7,000 |
| Each swing of a weight was a message for each run | After telling many workers, only a doubling is news for a while (3ee62a1c) | After healing, at 1,000: up to 40,000 a second; 14,000 |
| Peers that a split had removed all dialled the seeds and the oldest voters | They ask the member that dismissed them (8003dd05) | Little changed. The real 1,280 were back within 10 s |
| A waking lane told every owner again after each slot that it got | It waits until its want is met (6f3c65ad) | At 2,000: 73,400 messages in 12 s; 11,800. Its starts came no sooner |

The share swarm failed 18 of 80 seeds with and without the second row.

## Slow peers

**A cold peer called itself slow** after one late second on a busy machine. It gave up its shards, and the status blamed its machine, which failed the black box's `hopeless-job`.
Now a new member has 10 s to warm up. After that, not one round trip may be quick for 2 s, or a trial must show that the peer cannot get a CPU (778e12b2).

**Two of five held to 5% of a core.** Three clients each sent one 10 ms task after another, through the healthy peers. One run for each figure, from 15 to 75 s after the fault:

| | their time in waits over 2 s | p99 |
| --- | --- | --- |
| Only one peer in five could be sidelined | 42% | 8.3 s |
| Two can (e3f6f134), with four disks | 10% | 1.4 s |
| **A late timer counts as a slow round trip** (c508f7de) | 0, 0; 0.2% at 3% of a core | 26, 26; 25 ms |

In the second row the peers went unnoticed for 67 s. Our reading is that a throttled peer runs in bursts, and a round trip fits into one. The first 15 s still have waits of 4 to 5 s, and 11 s at 3%.

At most eight peers are now sidelined for slowness, by one limit instead of two. **Where more are slow they take turns**, at about a view a second. That happened when one whole machine fell sick, and while slots were taken back.

## Fewer estimators and guards

`Patience` went with four disks. No guard against overload went. `SendWindows` looked like a repeat of `FloodedLanes`, and `OverloadStoriesTest` passes without it. Real peers do not: three on six quiet cores, offered 500,000 tasks a second, in turn:

| | finished a second | longest answer |
| --- | --- | --- |
| **With it** | 46,700, 45,800, 42,200 | 1.5 s |
| Without (never on the main branch) | 23,400, 34,500, 3,300 | 5.1 s, and 186,000 tasks `unknown` |

## The status once said "2 of 4"

It took the slots in use from gossip, which an idle owner hears once a second, so two peers could disagree just after a drain. It now asks the shards (5e9a0e2e), and the drain test is strict again.
