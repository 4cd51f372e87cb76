# Half a day of history, on real peers

The aim was 48 million results and a million jobs. `blackbox/old-pool` reached 26 million and a million in an hour, as its three stable peers and the client shared four cores with builds. 24 million of the results were of cancelled elements of arrays, which came at 16,000 a second on otherwise free cores. Tasks that ran came at 6,000. Each peer had a memory cgroup of 2.5 GB, and later 1.4 GB, for a store of 4.8 GB. The machine's load was 40 to 145, so the times are upper bounds, from single runs. By mistake, loops that dropped the tables from the kernel's cache went on running for the pollers, the arrays and all rows below those.

| What | Target | Measured | Another lane's task: median and 99th percentile, in ms |
| --- | --- | --- | --- |
| At rest | | | 6 and 19 at best, and 17 and 60 to 85 beside the rows below |
| 900 tasks a second, and 100 reads of old jobs, with a warm cache | | 17 and 18 ms at the median | 10 and 30, against 6 and 19 |
| A page of jobs, while 1,000 clients poll every 4 s | 50 ms | 240 ms, and 415 at the 99th percentile | 24 and 123 |
| Every page of a million jobs | | 173 s, with each job once | 57 and 178 |
| `sbatch --array` of 10,000 | 0.5 s | 1.5 s, with the start of a JVM | 25 and 298 |
| `scancel` of 30,000 | 1 s | 2.3 s, likewise | 29 and 169 |
| An owner is killed and restarted under that load | | Every job and old task read right. | 91 and 2,060, and 9.6 s at most |
| All three are killed and restarted | | All shards serve after 11 s. | |
| A backup | | It had written 66 MB after 60 s, and was stopped. | 17 and 61, against 15 and 47 |
| All results expire | Six million in five minutes | No array was gone after 90 s. The rate was not measured. | 23 to 35, and 295 to 406 |

## Pollers

Clients that ask for the same page now share one read, which begins after they asked (`SharedReads`). Without that, pages took 326 ms and 4.4 s, and the other lane 1.1 s at the 99th percentile. That run is no fair twin, as its clients took 40 s to start.

## Memory

In 64 minutes a peer's own memory rose to 780 MB in the first ten, and to 900 MB while every page of jobs was listed. It then stayed between 880 and 945 MB while the store grew fourfold. The live heap was about 60 MB. The rest is an old generation of 425 MB that the collector had reserved, 128 MB of young, and about 390 MB outside the heap. So nothing was seen to grow with the history.

## A week

A result took about 180 bytes on each replica, and a job about 100 more. So a week of 336 million is about 65 GB a copy. Three costs grow with that, and were not tried at that size. A starting peer reads its whole store, and here that slowed the pool for a minute. A new owner sweeps the counts of all its jobs. A backup would take hours at the rate above.

## What stands in the way for arrays

The profile of a protocol thread is flat, with a quarter in encoding. A cancel writes about 900 bytes for each element on each replica. While arrays were sent and cancelled, an acknowledgement took 42 ms, though a sync took 0.5 ms, and the sync thread waited for a core as long as it ran. Steps of 200 cancels are a suspect. Steps of 50, with four under way, were written ("Cancel a large job in shorter steps, several to a commit"), but neither tested nor timed, and are not in the tree. Only one row for a whole range would remove the work itself.
