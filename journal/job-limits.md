# At most N tasks of a job at once

`--array 0-999%20` protects a database or a licence server, so the limit must hold in the whole pool, through crashes and splits. A job's tasks lie on
four or more shards, picked by their keys.

| option | verdict |
| --- | --- |
| Divide N among the shards | Only reasoned about. N = 1 cannot be divided, and the job's last tasks run below the limit. |
| Put all of a limited job on one shard | Only reasoned about. It is exact with no protocol, and keeps the order. But a key is checked only on its own shard, so the same job sent again without its limit would run twice. |
| A currency in the ledger, as for caps | Only reasoned about. Counters never fall, so each job would leave some on every shard, and its wants would go into everyone's gossip. |
| **The lane's first shard issues permits** | Built. |

A shard reports all that it keeps and wants, and the issuer stores what each holds before it answers. A holding falls only by a later report of the
same shard, which is sent once the end of its task is committed. A shard stores nothing: its new owner keeps permits for the claims that it finds,
and asks for more. The issuer asks a holder that has been quiet for 5 s, which heals every lost answer. When the job is over nothing of it is left.

A shard reuses a permit with no message. After 10 s it gives each one back as it comes free, and goes to the end of the line. Without that, one task
that no peer fits would hold the only permit for ever, and a job that is fed without pause could starve a shard. The price is that such
tasks do not start in order, so [those with items now take turns](limited-jobs-in-order.md). In a split, permits on a shard that is out of reach stay there.

The swarm checks the limit at every start, and catches an issuer that forgets its table at a takeover.

## Figures

Real peers on 6 cores of a 32-core machine with a load average of 37 to 70, one run each. A permit is idle for the commit between two tasks.

| job | most at once | mean at once |
| --- | --- | --- |
| 200 tasks of 100 ms, `%1` | 1 | 0.87 |
| 4,000 of 100 ms, `%20` | 20 | 18.5 |
| 40 of 10 s, `%20` | 20 | 19.97 |
| 600 of 200 ms, `%5`, with two of five peers killed | 5 | 4.3 |

The table counts the attempts that gave results. A million tasks that sleep 0 ms took 60 s from the first byte to the last result with `%200`, and
48 s with no limit on 1,500 slots. With 998 lanes, each with 1,000 tasks of 2 s at `%1` and a link after them, 466 tasks ended each second, of 499
that could. Permits and waits took 8% of the samples of a peer's loop.

## Edge cases of limits and their order

These details held when the manual was shortened for 0.9.0.

A job's limit counts a task that waits for its silent peer, but nothing else that a removed peer may still be running. While the lane's first shard is out of reach, its limited jobs start no more tasks after at most 10 s.

A limited job's tasks get their turns by priority and then by item, if they were sent in that order. So the job waits while a shard that has its record or its next items is out of reach. If a request is stored only in part, the job waits at the first missing item until that is sent again or the job is closed. It passes an item that is in conflict, fits no peer, or waits for something which the later ones do not. A rerun keeps the order for up to 10,000 tasks, or 20 MB of requests and results. A larger one is refused if the limit is 1. Tasks with no item, or with `after_each`, start in any order. The order holds for 1,000 unfinished limited jobs on each shard, and from level 7.
