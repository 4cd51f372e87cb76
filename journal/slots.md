# Getting a slot to the right task

Figures are simulated unless they say otherwise.

## Problem

A task under its share should wait for one replicated write and nothing else, on a pool with no free slot. A freed slot should reach the lane that is owed it, wherever that lane's owner is.

## Spare slots

The choice was between asking other owners when a task arrives, and keeping slots back. On `larkspur-400.json` the whole pool frees 50 slots a second, so asking cannot beat about 90 ms at p99, whatever the protocol.
Asking is the fallback when an owner's spares are gone, so setting the spares to none measures it (b233fd7, with the constant changed).

| Spare slots, at most | `larkspur-400`: p99, utilisation | `main-job` |
| --- | --- | --- |
| None | 112 ms, 100% | 20.6 ms, 99.98% |
| 0.5% | 3.9 ms, 99.5% | 3.8 ms, 99.5% |
| **1.2%** | 3.9 ms, 98.9% | 3.8 ms, 98.8% |

The plan said 0.5% of the slots. That is 16 for the 12 shards of three watched lanes, and with half a task running on each, a Poisson count says that three at once happens 1.4% of the time. So each owner keeps up to four, within 1.2% of the pool.
At 3,200 slots that costs 1.2% of utilisation, and at 32,000 0.15%. The table says that the count was too gloomy, as it ignored the fallback: 0.5% is as quick.
On real processes, with the main job's slots on 10 peers and 8 cores, 0.5% gave a p99 of 7.2 and 10.6 ms at 99.5% utilisation, and 1.2% gave 7.6 and 10.8 ms at 98.9%.
1.2% stays all the same. Both meet the goal for utilisation, a pool of 84 to 199 slots would have no spare at 0.5%, and with more owners or slower hops the fallback costs more, which was not measured.

**Wrong guess: any lane under its share may take a spare.** The first and last tasks of a burst qualify, and emptied the spares: `bursts.json` had a p99 of 182 ms.
A lane must now have been under its share for 3 s, with at most 16 slots waiting at that holder (75f477e): 4.1 ms.

**Waves.** When equal tasks of 2 s all ended together, a trickle beside them waited 560 ms at the median on real processes. It had more than 16 waiting at each wave, so no prompt task ever started, and only a start made an owner keep spares. A prompt task that waits now does too (c36c841).
The story still failed. Each wave looked like a high rate of ends, and the tasks that workers fetched ahead for it took the slots that the spares came back to. Only short runs count toward that rate now (b7073da).

## Loans and a change of term

On real processes `smoke.json` ran at either 86 to 88% or 94%. A plot of busy slots showed a hole of 3 s, the time in which a loan lapses, and not at the kill: it came when the peer returned and shards moved back to it.
A closing shard drops the claims that it has not sent, and on 40 slots those can be nearly all. Workers recalled their loans only after a failure, because a recall emptied every owner's spares. The simulator's moves are too quick to show it.

Now owners renew what they hold after any change of term, and workers end only the rest (c57e800, ad19c24). On one 8-core machine, two runs at a time:

| `smoke.json`, utilisation | |
| --- | --- |
| Before | 94.4, 84.5, 90.6% |
| With this change alone | 92.7, 91.9%, and no hole |
| At b71ac92, with other work on failover | 94.5, 95.5, 94.3, 95.2, 94.3, 95.1% |

Keeping the spares also helps while peers are killed. With the main job on 10 real peers and a kill every 10 s, the p99 start wait was 56 ms with the renewals and 90 ms without, one run each, against 8 to 11 ms with no kills.
There each kill takes a replica from 30% of the shards, so most of what remains is probably the failover itself.

## Where an unwanted slot goes

The first rule passed a slot to the most urgent want that was gossiped, and after six hops let whoever waited take it. With late gossip, slots chased lanes that had gone to sleep, and ran out of hops at those lanes' owners.
The lanes that happened to share those owners got two and a half times their share (f38e50e; c1184a1 has twelve hops and the same fault).

Now a slot stops chasing after three hops, and a borrower that is far ahead passes it to a lane drawn by share (b51f2e6). The swarm then found two owners that each looked earlier to the other, and passed 200,000 messages a second; a borrowed slot stops after 16 hops (07164f9).

## Holding the next tasks at the worker

A 50 ms task leaves its slot idle for a round trip and a commit. The owner cannot know which tasks are short, but the worker knows how fast its tasks end.
It lends places in line by Little's law: ends a second, times the measured round trip, times 1.5. With long tasks that is none, so nothing needs to be configured. `one-lane.json` runs at 96.5% utilisation with it, and 93.6% without (b233fd7).

On real processes that was not enough, as a round trip varies. With 8 peers of 100 slots on 8 cores, one run each, read from the last 10 s, when the JVMs were warm:

| | Busy slots of 800, in most half seconds |
| --- | --- |
| 1.5 round trips | 720 to 770 |
| That, and an arriving task may take a slot that was just lent | 745 to 780 |
| **1.5 round trips and 20 ms** (8c67174) | 775 to 796 |
| Both | 780 to 800 |

Over the whole 30 s all four were at 81 to 83%, since the first 10 s go to compiling. Taking back lent slots was dropped as not worth its code.

A line that is never empty frees no slot. With a watched lane beside such a flood, the p99 start wait went from 4.7 to 45 ms. Letting an owner turn a place in line into a spare gave 36 ms, and starting such tasks first 6.1 ms.

## Links

An owner's tasks end up on hundreds of workers, and a new TLS link costs more than the whole start. Standing links from every owner to every worker would mean 4,000 handshakes at each failover.
So a peer that owns no shard talks only to one home owner, which relays. That adds two hops to a start: the median is 1.43 ms at 32 peers, and 1.77 ms at 4,000. The other two options were reasoned about, not built.
