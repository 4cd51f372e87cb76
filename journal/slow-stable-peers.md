# A stable peer's duties follow its speed

**Problem.** With 4,000 real workers, half of the steady waits over 250 ms were slow acknowledgements. One stable machine lost 1.3 cores to its host, and kept its shards. Another was passed over three times in a row, as it relapsed 1.3 s after each probation of 30 s.

Neither defence sees a peer that stops for 70 ms in every 100. The sentinels learn patience from its late answers. [Its own test](slow-machines.md) takes the lower quartile of its round trips, and its remedy copies every shard that it holds.

## Choices

| Question | Chosen | Not chosen, by reasoning alone |
| --- | --- | --- |
| Who judges? | The peer, against its neighbours' median, which beats carry. If all are slow, nobody is. | The sentinels poll each peer only every 2 s, and cannot tell its work from its host. |
| What shows a stall? | A timer at uneven gaps of up to 100 ms. Its lateness, less the thread's CPU time, is what a message would have waited. The figure is what four of five seconds' worst reached. | The tick of 250 ms falls into step with a cycle of stalls, and gives four samples a second. |
| Is a busy peer slow? | No. Its successor would be as busy. So a processor that is merely slow goes unseen, and so does stolen time that the kernel counts as the thread's. | |
| What does it give up? | Ownership, clients, workers and pushed tasks. Nothing is copied. | Its seats, unless a set has fewer than three other quick ones. |
| How does it return? | One shard every 5 s, judged at each. Clients and workers come last. Each relapse doubles the first wait of 10 s. | All at once, which is how it relapsed. |

**Wrong guess:** that a second's quickest sync would tell a slow disk from large writes. A disk whose syncs take anything up to 40 ms always has a quick one, so it was never relieved. The mean is used, less the loop's own work meanwhile.

**Wrong guess:** that the median of five seconds was steady enough. In `QuickTakeoverTest`, a peer drawn at random pauses for 200 ms in each second. Two sound peers were hit three times in five and relieved, which made 65 moves of shards in a minute. Four in five costs a second more to notice a slow peer. The tables below were measured with the median.

**Wrong guess:** that 10 ms over the neighbours marks a fault. On a crowded host, two of three sound pools of five had a peer relieved within 100 s, one for stalls and one for its disk, and a test of the page failed twice. The margin is now 20 ms, so the row for 20 ms below no longer holds. At 30 ms, stalls of 40 ms were found too late for two stories, and one crowded pool of three still had two peers relieved. So the page no longer calls a relieved peer failing.

## Simulated

`ReliefFigures` has nine stable peers, 100 workers and sixty backlogs. The figures are the p99 start wait of the worse of two small lanes, in ms. Each row is one seed, but for the 70 ms row with relief, which is four. *Without* is the same code with relief turned off.

| One stable peer | First 10 s | Next 40 s | The same, without | Relieved |
| --- | --- | --- | --- | --- |
| Healthy | 17 | 17 | | 0 |
| Stops for 10 ms in 100 | 17 | 17 | | 0 |
| 20 ms | 27 | 17 | | 1 |
| 40 ms | 43 | 17 | 46 | 1 |
| **70 ms** | 65 to 69 | **17** | 74 | 1 |
| 90 ms | 92 | 17 | | 1 |
| 300 ms in 1,000 | 175 | 17 | | 1 |
| Syncs up to 40 ms late; 200 ms | 17; 17 | 17; 17 | 17 at 200 ms | 1 |
| Sends 8 ms late | 33 | 25 | 33 | 0 |
| Sends 20 ms late; 100 ms | 48; 107 | 17; 17 | | 1 |
| Two stop for 70 ms | 68 | 17 | | 2 |
| Another stops for 70 ms every 20 s | 65 | **68** | | 2 of 3 |
| All stop for 40 ms | 79 | 73 | | 0 |
| None, under a flood of 20,000 tasks a second | 37 | 34 | | 0 |

No healthy peer was relieved in any of these 19 runs.

- **The first 6 s are as slow as before,** so a p99 over a minute that includes them misses the aim of twice the healthy figure. A quicker verdict would move shards for every short disturbance.
- **A slowness that moves is not followed.** Each move costs those seconds again, and a peer that is being tried still counts against the limit of two in nine.
- **Relief for a slow disk gained nothing here,** as a commit takes any three syncs. It stays because a real owner also reads from that disk, which the simulator does not charge.

## Real peers

One of five peers got SIGSTOP and SIGCONT, for 70 and 30 ms in turn. It was relieved after 5 s, with stalls of 61 ms, and stayed so while the fault lasted. It had its first shard 13 s after the fault ended, and its second 6 s later. No other peer was relieved.

The waits show only that the machine was busy. The p99 was 21 ms before the fault, 84 in its first 10 s, 56 later, and 70 after its end. In one run, 0.8.0 caught this fault too, in 5 s, and moved the peer's seats. Its p99 was 55, 145 and 41 ms.

A tester restarted, killed and drained a relieved peer of five under load, and killed another beside it. All 452 answers were right. Tasks that fitted only that peer ran there, and a client that knew only its URL was served.
When five stable peers, three workers and a surge shared two cores, two stable peers were relieved though none was faulty. The kernel starves such peers unevenly, and each sees only that it stalls.

## Peers that are all short of cores

Beats now also carry how long the protocol thread waited for a core in a second, from the kernel's own count. On saturated cores that was 500 to 650 ms for each of three peers.
If it is 100 ms or more for a peer and for its neighbours' median, its stalls and syncs are not judged: the kernel delays most the thread that has most to do, and a successor would fare no better.
A peer that alone lacks a core is still relieved, and so is one that stalls without waiting for one. A frozen peer that shares crowded cores with the others is not, unless its round trips show it.

Only reasoned about: taking those waits out of each stall. Collections on crowded cores take 25 to 160 ms, count as no wait, and would still have marked the busiest peer.

Timing every sync read the thread's CPU time twice, which was 4% of a stable peer's protocol thread in a pool of 4,000 workers. One sync in 50 ms is timed now.

## Membership in detail

These details held when the manual was shortened for 0.9.0.

A stable peer that is steadily slower than the others is **relieved**. It hands over its shards and their deciders, is no worker's home, sends clients away with `Allot-Slow`, and gets only the tasks that it asks for. It keeps its seats and its vote, so nothing is copied. The status names it and the cause.

Each peer judges itself (`OwnDuties`), by figures that its neighbours send with their beats.

| Cause | What is measured | Relieved after |
| --- | --- | --- |
| Stalls | The longest lateness of a timer in each second, less the thread's own work | About 7 s at 20 ms more than three times the neighbours' median |
| Disk | The mean time of a sync in each second | The same |
| Round trips | Their lower quartile, within its zone | About 4 s at 10 ms more than three times their median |
| Silences | It is passed over within 30 s of a probation's end, or while it is tried | At once |

So nobody is relieved if all are slow, nor for being busy. Stalls and syncs do not count while both it and most neighbours wait for a core for a tenth of the time. At most a quarter of the stable peers are relieved, but two of five, never more than eight, and none in a pool of three.

Once it has been well for 10 s, it is tried with one shard, and gets one more every 5 s. When it has its share, its clients and workers come back. If it is slow again by then or within ten minutes, it gives up everything, and the wait doubles, up to 640 s. A restart forgets all this.

Below level 7 only round trips are judged, and the slow peer is sidelined.
