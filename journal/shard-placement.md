# Placing shards

## Problem

A pool is founded with 3 peers and grows to anything up to 10,000. Duties must end evenly spread, on different machines and zones, yet each move stalls a shard and copies it.

## Options

Plain rendezvous hashing, with or without a load cap, was only reasoned about. It recomputes the ideal from the members alone, so 192 seats fall unevenly on 8 peers without a cap, and in a
large pool joins keep taking seats from peers that were doing well. The planner is sticky instead: the hash only breaks ties among the least crowded and least loaded peers, and a healthy seat moves only
to a strictly better place. Each move lowers a sum, so the planner comes to rest. The price is that placement depends on history, which is harmless because the view carries it.

A planned move swaps one replica of a whole set, so growth takes 4 or 5 views at every size tried. A join moves nothing from 400 peers on.

## Owners

Handing a shard to a less busy replica of the same set can get stuck when a peer shares sets with few others, so ownership is passed along chains of sets. Neighbouring shards are then separated by swaps.
That is a local search: four neighbours have 3.95 different owners at 8 peers, 3.75 after ten rounds of churn, and 3.45 at 4 peers.

The first test of that counted adjacent shards with the same owner, and failed at 3 and 4 peers. At 3 peers every window of four already had all three owners, so it measured the wrong thing.
It now counts owners in each window of four.

## Cost

Searching all members for each of 192 seats took 13 ms a view at 4,000 members and 38 ms at 10,000. A seat that is provably as good as any now skips the search: 0.8 and 1.3 ms, on a shared machine.

## Still weak

Small pools move more than they must. A peer of 8 holds 24 seats, but its leaving starts 37 terms and a join 44, because owners are evened out in later views.
