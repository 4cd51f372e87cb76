# Five seats in three zones

## The problem

Four seats in three zones put two in one, and a commit needs three. So a zone with slow disks slowed a third of the shards. The load could not show what silent faults cost either: it knew which peers it had stopped, and a minute's p99 hid the first seconds.

## The measurement

`allot sim-waits workloads/failover/*.json` simulates 150 peers in three zones, 2 ms apart, with a full pool. Six lanes each send 40 keyed tasks a second, from eight clients that are told of no fault. Each figure is the worst lane in the worst of seeds 1 to 3, with the deciders.

| ms: p99 of the first 5 s; longest | Four seats | Five seats alone |
| --- | --- | --- |
| Healthy | 9; 17 | 13 |
| A job of 200 | 10; 10 | |
| 5% silent | 1,836; 2,043 | |
| The same, with the proposer and owners | 1,313; 1,318 | |
| A silent zone | 15,035; 15,191 | 14,102; 14,643 |
| Slow disks in a zone | 893; 2,007 | **9; 21** |
| A flapping zone | 12,640; 14,994 | 10,323; 12,787 |
| Two lossy machines | 1,103; 3,009 | |

The healthy 13 ms was not traced, and was 9 in every later run. The simulator charges nothing for CPU or launches, so its healthy figures and its job of 200 say nothing of real machines. Its clients do not take the shipped clients' shortcut to owners.

A first rule excused a task if its shard lacked three seats when it was sent. That also excused shards which the pool had itself moved to dead peers, so the rule now looks at the seats when the fault struck.

## What the fifth copy costs

- A quarter more disk.
- In six simulated peers at 200 tasks a second, 15% more messages (910 a second for each, against 794) and 15% more bytes. Its CPU on real peers is not measured.
- More shards that a random loss stops, as below.

## Safety

Sealing already asked for all but two seats. The model gained a follower as heir, and sets that change by two seats. It holds for 5 to 4 seats with no new disk (7.3 million states) and with one (13.9), for 4 to 5 (7.6) and for 3 to 5 (2.4). Two witnesses violate each. 5 to 5 with two new disks was not searched.

Replication's swarm now has storms in three zones, which cut off a zone or exactly the three that committed. They catch two witnesses and an early acknowledgement. The whole swarm draws three zones of two more often, and 500 seeds passed.

## Fixed groups

The trial is `FixedGroupFigures` in 55488e6c. It compares tables, and no pool ran on fixed groups. A random tenth of the peers is lost, 50,000 times.

| Chance that a shard loses three seats; with its owner; shards that then stop | 30 peers | 150 | 3,999 |
| --- | --- | --- | --- |
| Four seats | 5.9%; 4.5%; 1.1 | 18%; 14%; 1.1 | 21%; 16%; 1.1 |
| Five seats | 14.5%; 8.9%; 1.1 | 39%; 25%; 1.1 | 42%; 28%; 1.2 |
| As many groups of five as fit | 1.5%; 1.5%; 6.4 | 21%; 19%; 1.5 | 42%; 28%; 1.2 |
| At most 13 groups | the same | 9.4%; 9.4%; 3.1 | 10%; 10%; 3.2 |

Groups make the event rarer and larger, and the expected number of stopped shards stays about the same. In a large pool they gain only by putting five shards on each of 65 peers. A site gets part of that by keeping few peers stable, so the planner stays as it is. The gain for a few dozen stable peers is real, and worth building if three disks are ever lost together.

## Adding a third zone

These details held when the manual was shortened for 0.9.0.

The pool works through the loss of a zone if it has stable peers in three zones or more, and no zone has half of them. With two or more in each, a slow zone delays no write either. Shards in exactly three zones then have five copies in place of four, which takes a quarter more disk.

1. Find two machines that share neither power nor network with the two zones. Each will hold half of the shards, so give them disks that sync quickly. Keep them within a few milliseconds, as they will own some shards.

2. Start a stable peer on each, with `--zone third --slots 0`.

3. Keep the numbers of stable peers in the two large zones within one of each other, or both over 30. Start any more with `--worker-only`.
