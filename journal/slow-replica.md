# Waiting for a slow third replica, or swapping it

## Problem

A commit needs all three disks, so one slow peer of 8 holds up 3 shards in 8. Membership suspects a paused peer only after 2 to 3 s, and never
suspects one whose disk alone is slow. Swapping is quick, but copies every shard that the peer holds, and copies as many back later.

## Measured

Simulated: 8 peers, 64 shards, 200 writes a second on each, 30 s, one seed, with membership taken to suspect after 2.5 s. Each cell has the p99 and the worst
wait for a commit in ms, and the shard copies made. Healthy is 3.9 and 8. Commit 87e2090 has the thresholds as the system properties `silent` and `slow`, in ticks of 50 ms;
run `Experiments` there to repeat any column.

| swap after silence / after lagging | never | 1 s / 2 s | **0.5 s / 1 s** | 0.2 s / 0.4 s |
| --- | --- | --- | --- | --- |
| paused for 0.3 s | 4.1, 307, 0 | 4.1, 307, 0 | 4.1, 307, 0 | 4.1, 165, 50 |
| paused for 10 s | 1,712, 2,520, 50 | 161, 965, 50 | 4.3, 464, 50 | 4.0, 165, 50 |
| syncs take up to 200 ms | 307, 374, 0 | 236, 513, 53 | 193, 423, 52 | 4.3, 364, 52 |
| the same, writes over 20 ms | 36% | 6.5% | 3.1% | 0.6% |
| syncs take up to 20 ms | 33, 42, 0 | 33, 42, 0 | 33, 42, 0 | 33, 42, 0 |

## Choice

0.5 s and 1 s. Waiting loses clearly. The quickest setting has the best waits, but a 0.3 s pause, which a collector or a busy host can cause, then costs 50 shard copies.
The simulator charges nothing for a copy's CPU and bandwidth, so it flatters that column. Half a second is also when a shard starts to refuse work, and a swap is better than a refusal.

Three guards were reasoned, not measured. At most a quarter of the pool is benched for slowness, because crowding shards onto fewer peers makes a slow pool slower. A lagging
replica is benched only if it answers an empty round promptly, which tells a slow disk from a busy loop. A relapse doubles the time on the bench.

## Wrong guesses

- **A fixed half second failed on real processes.** On a machine with a load above 90, 24 of 25 new pools benched a peer within seconds, the moves kept the views churning, and one failover took 9.9 s.
  The simulator could not show that, as it has no CPU. The limit is now eight times the longest hiccup that the owner has lately seen pass, from 0.5 to 5 s, and it starts at 5 s.
  With that, two such pools at a load above 200 benched nobody, and a failover took 0.5 s. A quiet pool reaches 0.5 s after 18 s, and its simulated figures are as above.
- The first version watched only for silence. A disk that is always 200 ms late is never silent.
- It also counted any confirmed round as progress, so a hung disk on a live peer would have passed for as long as the owner served reads.
- A disk that is 20 ms slow still multiplies the p99 by eight, and nothing here helps. Catching it needs finer timing than ticks, and would also catch a replica in a distant zone.

## Draining beside a slow peer

A black-box run that replaces all of a pool's peers failed on a busy machine, while one peer had stepped aside. That peer held no replica when the run checked their spread, as intended, but no status said so. The status now names it, and the run waits for its return.

Reading for the cause found something worse. A draining peer could go with its copies if fewer than three others could take them, and a peer that had stepped aside did not count. With three new peers, one of them slow, old ones left before the copying was done, and a story reproduced that.
A slow peer with room now takes a copy in preference to one that is leaving. A peer goes with a copy only when every peer that stays, and has room, is in that set already.
