# The model of sealing, with disk ids and five seats

## Problem

`model/seal.pml` counted disks 0 to 4 by hand, gave every set the same size, and had the rule of addresses. That rule gives way to disk ids, node ids and `allot forget`, and a fifth seat is planned. The old model already needed 118 million states and 11 GB for sets of four, so it could not simply grow.

## What it has now

Each of the two sets has its own size, and `SAME_OWNER` changes only followers, which is how a set gains or loses a seat. A loss is now a disk and not an event, so two disks may each go wrong any number of times.

- `IDENTITY` lets a copy answer while its original runs on unfenced, and lets a seat be forgotten or stood in for while its disk exists and even takes writes. Each counts as one of the two losses.
- `KNOWN_LOSSES` checks a promise that the old model never stated. If no disk is secretly old or copied, then any number of forgotten, replaced or emptied disks costs only a wait.

| Search | States | Verdict |
| --- | --- | --- |
| Two terms, `IDENTITY`, with 3, 4 and 5 seats | 8,930; 115,125; 1.2 million | Holds |
| Two terms, `KNOWN_LOSSES`, the same | 44,052; 1.3 million; 35 million | Holds |
| Three terms, `IDENTITY`, with 3 and 4 seats | 1.2 million; 29 million | Holds |
| Three terms, `KNOWN_LOSSES`, with 3 seats | 12 million | Holds |
| 3 to 4 seats and 4 to 3, with a new owner or the same | 0.4 to 0.9 million | Holds |
| 4 to 5 seats, the same | 9.1 million; 6.6 million | Holds |
| 5 to 4 seats, the same | 17 million; 6.9 million | Holds |

It found no fault in the new rule. All 20 planted variants are caught. Seven concern identity: trusting an address, a stand-in from any node, copies that count as no loss, forgetting a member, staying excused after the disk is back, and counting a forgotten or an empty disk as intact. Five concern sizes: two witnesses of five, and a set that is judged by the other set's size.

The first five of the identity bugs are one bug to the model, a loss that nobody counted. So they show why each condition of the rule is needed, and not that the code keeps it.

## Making it fit

| Change | Three seats, three terms | Four seats, three terms |
| --- | --- | --- |
| The old model | 2.3 million | 118 million |
| Rewritten, and all that cannot matter is cleared after the last survey | 728,082 | Unfinished at 26 million, with 2.6 GB |
| No restart that loses nothing | 141,252 | 3.0 million |

Such a restart only takes away a witness and a disk that accepts writes, and a run without it can do all that a run with it can. That is false of a planted bug that trusts a restarted peer, so searches of two terms keep every restart, and those bugs are planted there.

## What it leaves out

Admission, votes and the folder's check of its node id are left to the swarm. One disk cannot answer for two seats here, so the old planted bug of that is gone, and `Survey.match` is checked only by Java tests. Five seats in both sets, and `IDENTITY` with five seats through three terms, were not searched.
