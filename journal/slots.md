# Getting a slot to the right task

All figures are simulated.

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
1.2% stays for now, since a real hop costs more than a simulated one and 0.5% has not been timed on real processes. It should be.

**Wrong guess: any lane under its share may take a spare.** The first and last tasks of a burst qualify, and emptied the spares: `bursts.json` had a p99 of 182 ms.
A lane must now have been under its share for 3 s, with at most 16 slots waiting at that holder (75f477e): 4.1 ms.

## Where an unwanted slot goes

The first rule passed a slot to the most urgent want that was gossiped, and after six hops let whoever waited take it. With late gossip, slots chased lanes that had gone to sleep, and ran out of hops at those lanes' owners.
The lanes that happened to share those owners got two and a half times their share (f38e50e; c1184a1 has twelve hops and the same fault).

Now a slot stops chasing after three hops, and a borrower that is far ahead passes it to a lane drawn by share (b51f2e6). The swarm then found two owners that each looked earlier to the other, and passed 200,000 messages a second; a borrowed slot stops after 16 hops (07164f9).

## Holding the next tasks at the worker

A 50 ms task leaves its slot idle for a round trip and a commit. The owner cannot know which tasks are short, but the worker knows how fast its tasks end.
It lends places in line by Little's law: ends a second, times the measured round trip, times 1.5. With long tasks that is none, so nothing needs to be configured. `one-lane.json` runs at 96.5% utilisation with it, and 93.6% without (b233fd7).

## Links

An owner's tasks end up on hundreds of workers, and a new TLS link costs more than the whole start. Standing links from every owner to every worker would mean 4,000 handshakes at each failover.
So a peer that owns no shard talks only to one home owner, which relays. That adds two hops to a start: the median is 1.43 ms at 32 peers, and 1.77 ms at 4,000. The other two options were reasoned about, not built.
