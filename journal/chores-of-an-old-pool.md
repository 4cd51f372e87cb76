# Chores that grew with what a pool keeps

The figures are single runs of `blackbox/old-pool`, on three stable peers that shared four cores with the client, while other work kept the machine's load at 70 to 130.

## Limited jobs at rest

48,000 waiting jobs with `max_running` took half of each protocol thread, and `Parking.balance` had three quarters of the samples. It walked a lane's queues at every flush. Now it does so only after a queue has come, gone or changed its standing, and twice every 30 s.

The guess that this was all was wrong. With them in one lane, the threads were still 5 to 9% busy, against 2% with no jobs. `JobLimits.tick` trimmed every limit that had a spare permit, and each trim made a whole report. A limit is now trimmed when its turn ends, or after 10 s. That leaves 3%.

## Expiry in bulk

Every shard took a step in every tick, whatever its peer's load, so six million results that fell due at once made other lanes wait 20 to 55 s.

A step is now about 200 results, and runs as bulk work. Its shard books half the time that it took, from the scan to the commit, and rests until its place in the peer's line. So slow disks and busy replicas slow expiry by themselves. A shard that records results still expires twice as many bytes with no rest.

| Try | Results a second |
| --- | --- |
| One line for results and for the sweeps over jobs | About 800. The sweeps of 64 shards over 250,000 jobs took nearly all the turns. |
| A line for each, and a step books all its time | 18,000, for two million. Another lane's tasks took 24 ms at the median and 59 at the 99th percentile, which is no more than before. The protocol threads were a quarter busy, so a step now books half. |
| A step books half its time | 31,000, for one million, at a load of 40. The other lane had 14 and 56 ms, against 8 and 15 at rest. An earlier run, with 100,000 jobs that expired too, gave 9,000. |

Jobs cost far more than results. A deleted record posts letters, which scan for its followers, waits, successors and parts. With a sweep's page counted eight times, and every shard's first page at once, 60,000 jobs that expired together made another lane wait up to 3.2 s. Now a page has 100 rows, counts 24 times, and books its turn beforehand. The longest wait is then 0.7 s, or 2.2 s beside a build, and the jobs are gone in 35 s. A record that says which of those rows it has would save the scans.

A watermark beneath which each replica drops rows by itself was not built. Keys are not in the order of their results, so each replica would read them all the same. Patches and copies of a replica would also have to know of it.

### A stall is no cost

A model that did not write this found, by reading, that the bookings multiply a stall. A page counts 24 times, and every other sweep then books as much, and keeps the turn that it got. So five seconds without a core during one page put the last of 40 sweeps off by 80 minutes. Likewise each shard books a stall that catches its step of expiry. Now a page counts as at most 100 ms and a step as at most a second, and the guess at the next page can only about double. `PaceTest` has both cases. The rates above were not measured again.
