# Placing shards

## Problem

A pool is founded with 3 peers and grows to anything up to 10,000. Duties must end evenly spread, on different machines and zones, yet each move stalls a shard and copies it.

## Options

Plain rendezvous hashing, with or without a load cap, was only reasoned about. It recomputes the ideal from the members alone, so 192 seats fall unevenly on 8 peers without a cap, and in a
large pool joins keep taking seats from peers that were doing well. The planner is sticky instead: the hash only breaks ties among the least crowded and least loaded peers, and a healthy seat moves only
to a strictly better place. Each move lowers a sum, so the planner comes to rest. The price is that placement depends on history, which is harmless because the view carries it.

A planned move swaps one replica of a whole set, so growth takes 4 to 9 views. A join moves nothing from 400 peers on.

## Owners

Handing a shard to a less busy replica of the same set can get stuck when a peer shares sets with few others, so ownership is passed along chains of sets. Neighbouring shards are then separated by swaps.
That is a local search: four neighbours have 3.95 different owners at 8 peers, 3.75 after ten rounds of churn, and 3.45 at 4 peers.

The first test of that counted adjacent shards with the same owner, and failed at 3 and 4 peers. At 3 peers every window of four already had all three owners, so it measured the wrong thing.
It now counts owners in each window of four.

## Cost

Searching all members for each of 192 seats took 13 ms a view at 4,000 members and 38 ms at 10,000. A seat that is provably as good as any now skips the search: 0.8 and 1.3 ms, on a shared machine.

## The return of a peer cost more than its death

With a peer killed every 10 s, acknowledgements waited up to 0.85 s, against 6 ms simulated. We expected new TLS links or the voters' syncs. A build that logged each step, on 8 real peers on one 8-core machine, showed neither:

| From the first refused connection | Typical |
| --- | --- |
| View chosen | 10 to 20 ms |
| Half of the dead peer's 24 shards serve | 60 to 100 ms |
| All of them | 100 to 170 ms; 370 ms the first time |
| **From the view that admits its successor** until that one's 26 to 36 shards serve | 580 ms |

The planner gave the cold process half of all shards in one view. It now gets one seat, owns that shard next, and doubles its seats from there. Owners are evened out once, when no set is copying.
The main job with a kill every 10 s, one run each, on one 8-core machine:

| p99 start wait | 8 peers | 16 peers |
| --- | --- | --- |
| No faults | 7.4 ms | 7.3 ms |
| All at once, without the ahead-of-time cache | 531 ms | |
| All at once | 240 ms | 272 ms |
| **Doubling** | 60 and 67 ms | 59 ms |

That is still far from twice the healthy figure. Each move stops its shard for 30 to 60 ms, while the newcomer's compiler competes for the cores.

Doubling first made lanes' owners clash more, since a newcomer took the lowest-numbered shards, side by side. Looking into that showed that the test of clashes had been passing by luck: at 32 peers the old planner left a lane with
only three owners in 28 of 40 draws. Visiting shards in order of reversed bits, and preferring a peer with no seat nearby, brought that to 1 of 40.

## Still weak

Small pools move more than they must. A peer of 8 holds 24 seats, but its leaving starts 35 terms and a join 49, because owners are evened out in later views.

## Replication in detail

These details held when the manual was shortened for 0.9.0.

A peer that has no zone, or is alone in its zone in a pool of more than eight, shares a zone with nobody but is preferred only up to an even share of the seats. So a forgotten or mistyped `--zone` draws no shards. A zone of two or more peers counts in full, however small it is beside the others.

The planner replaces a suspect at once. An owner on probation hands over to one of its secondaries, and keeps its seat. Other moves change one replica at a time, and owners are not evened out while a stable peer is suspect. A new peer's JVM is still cold, so it gets one shard at first, and at most doubles its number with each view.
