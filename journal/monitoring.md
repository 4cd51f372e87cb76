# Watching a pool without slowing it

## Who exports a lane's figures

At first every peer's `/metrics` asked an owner for all lanes' loads and exported three gauges for each. At 4,000 peers
and 1,000 lanes that is 12 million series, and 4,000 replies from owners for each round of scrapes (reckoned, not run).
Now an owner exports only its own shards, from memory: 80,000 series at that size, and no message. The price is that
every peer must be scraped, and that the rules must bear two peers reporting one shard during a takeover.

## Start waits

Each holder counts waits in 32 power-of-two buckets when it first claims a task. They are not stored and travel only when
asked for. Two options were only reasoned about: putting the buckets in the usage samples would give an hour of history,
but add 32 numbers to the two that each lane writes to three disks every 10 s; and reading the result feed would give exact
starts, but only for finished tasks, at a cost that grows with the rate of tasks.

## Usage between samples

I took the 10 s usage samples to be fine enough as they were. The first chart of a real pool of 96 slots, in 10 s steps,
dipped to about 30 and ended at about 190: a step got a whole sample or none, and the last got up to two. Reading along a
straight line between samples (70fb1c3) made it flat, at the cost of two rows for each step instead of one.

## The conservation alert

Owners are scraped at different moments. On a real pool of 3 peers and 96 slots, over 44 evaluations 15 s apart, spent
plus held minus minted was zero 34 times, below zero 5 times, and above it 5 times, by up to 652 slot-seconds and never
twice running. So the plain comparison would raise false alarms. The rule compares with the mint of a minute later
and must hold for 5 minutes; in that run it was pending for one evaluation.
A large pool, where allowance moves all the time, was not tried.

## Sums with a part missing

A sum over the shards that answer looks like a true figure, and reads 0 in a full outage, when it matters most. With 3 of 6 peers killed, a plain `sum` gave 370 for a backlog of 500.
So a lane's figures are now absent unless all of its shards report. A flag beside a partial figure was the other choice: it keeps a lower bound, but every old reader would go on trusting the number.
`usage` and the ledger do keep their numbers in JSON, as they always listed the shards left out. For Prometheus each owner exports how many shards a lane has, and the rules compare that with how many report.

## Finding the peers

A fixed list missed added peers, and raised a false alarm for their shards. With discovery alone, a peer that dies or never joins is in no list, and raises nothing; hence `AllotPoolShrank`, and the fixed list beside it.
Serving `allot_ready` with no token would also have covered a peer that never joined, but not one that is down. The rule reads `up` instead.
The first sample passed `promtool check`, and got 401 from every peer on a real run: discovery in Prometheus 2.42 needs `type: Bearer` spelled out.

## Counting the slots in use

With 300 lanes of 40 ms tasks on 4 real peers of 8 slots:

| count | read, of 32 |
| --- | --- |
| Each shard's own claims, less their usual time in transit, summed over a scrape (e7b0f53) | 37.8 to 41.6 |
| Gossip's figures, scaled to the pool's slots and rounded together by largest remainder | 32 in 58 looks of 60; 20 and 28 in the others |

The guess was that rounding each lane was the whole fault, and that unrounded metrics would add up. But a lane with a task now and then has no recent
transit to subtract, so its claims count whole while they wait at a worker. `/metrics` therefore exports gossip's figure too, once for each lane.
The low looks remain because each owner counts at a moment of its own.

A team is told which lanes are over their shares only while one of its own waits, as `why` would tell it the same. It is not told why a peer is avoided,
as that names another team's lane.

## What the alerts and metrics can miss

These details held when the manual was shortened for 0.9.0.

| Metrics | Meaning |
| --- | --- |
| `peer_gone_timestamp_seconds` | When each `host` died or left, and whether it was only `stopped`. One peer reports it. |
| `lane_running_slots`, `lane_borrowed_slots` | The whole lane's slots, reported under its first shard. Borrowed slots count only while another lane waits. |
| `demand_tasks` | The tasks that wait only for machines, by shape. One peer exports it, and none does while a shard is out of reach. |
| `shard_serving`, `shard_whole` | Whether the shard can store a task, and whether all its replicas have all its data. While it waits for an absent peer, three are enough. |

The alerts rely on what peers say of themselves. `AllotOverspent` can miss an excess of up to a minute of the pool's slot-time, whereas `allot ledger` is exact. `AllotTasksUnaccounted` cannot see across a change of shard owner.
