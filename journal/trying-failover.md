# Trying failover, the generated codec and the fault swarm

A model that wrote none of them tried [the changes to failover](silent-workers-and-lost-packets.md) and [the generated codec](generated-codec.md). It also ran the fault swarm, which had not gone past seed 700 since they landed.

## The fault swarm

| Code | Seeds | Failed |
| --- | --- | --- |
| 5b1b18be | about 2,330 from 701 on | 1129, 1279, 1977, 2054 |
| a124c776, with both mends | 1900 to 4000 | none |
| aaab8681 | 1 to 1899 | none |
| ec7fece1 | 1 to 4000 | none |

Seeds 1129 and 1279 ended a peer with an exception. A queue remembers the places in the ring that its shape fits, as of its last count. `Standby` looked those up in the present ring, and a view can arrive between the two. It now asks the present ring for the fit. `StandbyTest` failed before that.

Seeds 1977 and 2054 failed as 276 and 607 had, with no audit that reached every shard. They were not traced, and pass since [the mend of a pool's stop](trying-restarts-and-upgrades.md). Other changes had shifted their runs by then, so that proves little.

## Can a claim that was named as unsent run?

No way was found. The rule rests on three facts, which any change must keep.

- Only the owner that granted a claim ever sends it. An heir only asks about it, and a notice starts nothing.
- A claim's number begins with its term, and a shard opens at most once in a term. Otherwise a claim that never committed could be granted again under its number, and a late word would take it back from a worker that runs it.
- A closed shard's timers and commits never fire, so held orders stay held. `UnsentClaims` checks that.

On real peers, six stable and three worker-only ones shared four cores with a sweep of the swarm. Five senders sent keyed commands that logged each run, and two of them asked for at most one. Twenty-four times a stable peer was stopped with two workers, and came back first. Zones were also cut off and flapped, and workers and stable peers were killed. That made about 830 moves of shards.

Each of 6,815 tasks ran once, and had one result. A patch logged each claim that an heir took back on the old owner's word, and there were only five. The kernel had no `netem` to widen that window, so the swarm is the stronger evidence: its first seed catches an owner that names sent claims too.

## Orders in doubt

The new way of counting was honest in every case that it met. Eight simulated runs had four tasks apart. Three had orders on their way to a worker as it went silent. The fourth waited 4,047 ms in `flapping-zone`, seed 4. Its orders never left, but its owner and its worker were both cut off, so no heir could know that. It started 44 ms after they came back.

The rule was wider than its reason, though, as the one before it had been. An owner that was hidden for a moment excused a wait of any length for a dead worker, which is the very wait that naming unsent claims should end. The excuse now lapses a second after the owner or the worker is back. All four tasks keep it, by their recorded times. No test shows the difference.

Four of those runs were of nine stable peers on seed 31, and one on seed 32, which nobody had traced. After their splits the worst lane's p99 was at most 162 ms, and the longest wait 219.

## Full cores, and the Java client

The same real pool ran twelve commands that compute for five minutes, on its four cores, while the machine's load was about 100. No peer was passed over, and no owner moved. Of 8,887 short tasks meanwhile, the slowest was accepted in 0.15 s. In its first seconds, that pool had passed over two cold peers.

Then each stable peer in turn was stopped for 3 s. The Java client raised no error, and its slowest submission took 0.77 s. That is over the target of 500 ms for a start, and was not traced. In the storm above, on starved cores, its slowest took 1.8 s, and the Python client's 3.6 s.

## The codec

Random values of 421 types of level 5 went through the new codec and that of f9b82265. They had nulls, numbers at each boundary of width, NaN, and texts of up to 70,000 characters.

| Check | Cases | Result |
| --- | --- | --- |
| Each codec reads what either wrote | 12,499 | All equal. Six more were invalid views, on which the old codec itself failed. |
| The bytes are the same | the same | 322 differ, all of them near 4,000 bytes or more. Jackson stores a long text in chunks. |
| Cut short | 74,993 | All refused as bad input |
| One byte changed | 74,993 | A value or bad input, but for one |

That one was a `LaneTree`, which ran out of memory. Its constructor believes the stored size, whichever codec calls it. Both codecs refuse half of a surrogate pair. No stored row changed its bytes with the later work on kept offers.
