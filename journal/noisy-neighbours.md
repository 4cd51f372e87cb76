# Keeping one team's calls out of another's way

A peer has one protocol thread, and all of its shards share one commit. Whatever holds either for 50 ms adds that to some task's
start wait. Three things did. All figures are from real processes, 5 peers on 8 cores that other work also used (load average 25 to 85),
one run each, so only large differences mean anything.

## Reads that span the pool

The page asks for usage, waits and the ledger. Each went to all 64 shards at once, so an owner found a dozen questions in one turn, and
the peer that asked found 64 answers. To see it, a trivial call was repeated through two peers' loops during 10 reads at 1,000 lanes.

| read | before (e4617b5): reply, worst hold-up | after (218d392) |
| --- | --- | --- |
| none | 11 ms | 20 ms |
| usage, 60 steps | 102, 50 ms | 271, 19 ms |
| ledger | 28, 31 ms | 110, 9 ms |
| waits | 21, 15 ms | 37, 8 ms |
| 14,000 jobs | 80, 31 ms | 428, 10 ms |

Questions now go one after another, and are small: a few steps of usage, or a ledger folded to what crosses the shard's border. The hold-up
fell into the noise. Replies take two to five times as long, and the CPU for usage, ledger and jobs rose two to four times, probably as
every question wakes two threads. An audit spread over time is more likely to catch a transfer halfway, so one that does is repeated all at once.

Only reasoned about: a cache, which would still stall once for each period; and a second thread, which would need the shard's state locked or copied.

A wrong turn: job lists were first sliced by the asking peer, 16 lanes a question. At 5,000 lanes that made 1,250 questions, each with a round
of commit, and `allot job list` took 1.7 s. The owner now slices its own work, and passes over empty lanes with one seek. Listing had also been
creating a holder for every lane that it looked at.

## A job's results

The feed is ordered by time, so listing 10 tasks behind a million others read the million: 2.5 s. An index row for each result would cost
a write on the busiest path. A queue already knew the block of its last result; it now knows its first too, and a reader who is far behind jumps
between the two. A job that ran for a week still costs a week's scan.

## A flood

One team sent batches as fast as it could, while another sent 50 single tasks a second to an idle pool.

| flood (6fcb81a, with the limit lifted and as it is) | unpaced: its rate; the other's wait, median and p99 | paced |
| --- | --- | --- |
| none | 4, 13 ms | 5, 17 ms |
| 16 connections, 10,000 a request | 216,000/s; 39, 108 ms | 88,000/s; 12, 71 ms |
| 200 connections, 200 a request | 214,000/s; 108, 254 ms | 94,000/s; 12, 28 ms |
| the first again | 156,000/s; 61, 189 ms | 77,000/s; 14, 53 ms |

An earlier pair of runs, on two nearby commits, gave medians of 72 to 167 ms unpaced and 13 to 16 ms paced, with a p99 of up to 129 ms paced.

The first guess was that the receiving peer spent too long on a large request. But a trivial call through the loops waited only 3 to 9 ms at the
median, and small requests did more harm than large ones. The queue was in the shared commit. So a shard now lets a lane have about 250 new tasks
uncommitted, and holds the rest in front of nobody else.

A limit at the receiving peer was only reasoned about: it multiplies with the peers that a flood can reach, and a shard that is away would hold up
the lane's others. Pacing halves the rate at which one lane can be filled. It did not slow one that runs its tasks: in alternate runs of
`one-lane.json`, 52,300 and 48,200 a second paced, 29,200 and 40,900 unpaced. The other team's wait is still two to four times the quiet one; that was not traced.
