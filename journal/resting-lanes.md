# Lanes that rest

**Problem.** On three stable peers at 500 tasks a second, the median acknowledgement was 3 ms with 60 busy lanes, 39 with 1,000 and 525 with 4,800. Yet a lane of the 4,800 has news only every five seconds.

We counted in the simulator. Each of a lane's four shards looked at it four times a second, and so did its decider. Each shard reported, and got a budget, once a second. All lanes were in all gossip. Half of an owner's time went in turns of over 140 ms.

**The least that the design needs** is a report and an order for each start, and enough delegation that a new decider finds the lag in the ledgers. `LaneAccount.bridge` makes up 5 s, so that is one budget in 4 s for each shard. A lag that drifts must also reach the other owners' books of bids, which already take deadlines within 2 s for alike.

## The design

`Rest` grows with the number of lanes for which a peer decides: none under 128, and 2 s from 512. A lane rests if it is due and holds under 1/128 of the pool or is due under a slot, has had no news since its last tick, and has no urgent or wide task. So smaller pools run as they did.

- Its decider ticks once in each rest, and gossip has its word only in that tick and the next. Listeners keep it for four rests.
- Its budget names the rest, and both ends stretch their periods and patience by that. Worked out apart, they would disagree at every change of deciders.
- A shard skips its ticks until a top-up or report is due, or its runs, queues or orders change.
- A shard of over 32 lanes sums them once a second, and a flush balances only the queues that changed.
- The tick takes a shard or 16 deciders in each turn, for 100 ms at most.

| For each owner and second, simulated | 1,000 lanes | 4,800 |
| --- | --- | --- |
| Budgets | 878 to 258 | 4,487 to 1,103 |
| Reports | 1,084 to 503 | 4,236 to 1,228 |
| kB of gossip | 492 to 344 | 2,340 to 704 |
| The length of turn over which half of the time goes, before the tick took steps | 2.1 to 1.8 ms | 140 to 12 ms |

The real figures are of three stable peers on three cores of a quiet machine, with 20 workers from `allot bench-workers` and about 520 tasks a second. Each is one run, with two windows of 20 s that begin 75 s after the backlog was sent. They include [shared commits](fewer-packets.md), but not the tick's steps.

| Before, and after | 1,000 lanes | 4,800 |
| --- | --- | --- |
| Median acknowledgement, first window | 16 and 18 ms | 156 and 17 ms |
| Second window | 8.1 and 5.1 ms | 67 and 10.2 ms |
| Its p99 | 107 and 31 ms | 286 and 240 ms |
| The protocol thread | 39 and 30% | 52 and 40% |

We think that the first window still holds the compiler's work, and did not check. On a crowded host, with young collections of 25 to 70 ms, the medians were 9 and 135 ms, with the steps. What the steps gain by themselves was not measured.

## Not built

| Option | Why not |
| --- | --- |
| A longer tick for all | Waking lanes count on news within 600 ms, and large lanes must give way at once. |
| The tick as bulk work | A thousand lanes that send tasks would leave it a thousandth, and top-ups would be late. |
| Periods that follow the size of the tree | It needs nothing on the wire, but idle lanes would lengthen every timeout. |
| Fewer shards for a small lane | Keys tie tasks to shards for good. |

## What is left

With 4,800 lanes, a tenth of the thread still goes to `Scheduling.hear`, which divides the pool anew in one piece after each round of gossip. Dividing only what has changed would end that.

A lane that becomes owed only by the passing of time finds out up to 2 s late. That is a third of a percent of ten minutes, and its lag keeps it.

## How deciders keep their work small

These details held when the manual was shortened for 0.9.0.

A **shape** is a size with its needs, and a lane may have 100 on each shard. Only those at the lane's **front** bid, ask for prices or keep room under a cap. The front has the first four in turn, and up to twelve more that could start where none before them can. Gossip has all of a lane's confined demand, with the shapes merged that fit the same peers in the same way.

Lanes that are due less than a slot may far outnumber the slots. Those of one peer ask for prices 16 times in a tick, in turn with the lanes that only look for an overserved one.

If a peer decides for 128 lanes or more, the small ones [rest](resting-lanes.md) while nothing happens to them. They tick and gossip as seldom as every 2 s, and report and get budgets every 4 s.
