# Judging a run from outside

A figure that the scheduler computes about itself proves little, so the judge sees only what a client
saw and each peer's record of starts and ends. These were the choices. Unless a figure is given, an
option was only reasoned about.

## Which lanes count as backlogged

The promise covers lanes that are backlogged throughout the window. Taken literally, one gap in a
closed loop's refills would excuse a lane, and thin lanes, which are the hardest to serve fairly, have
the most gaps. "Has tasks waiting" excuses a lane that is given all it asks, which is just the lane that
was over-served. "Asks for more than its due" excuses a lane that is starved below a due that its own
demand caps. So a step counts if either holds, and a lane counts if 95% of its steps do. The report gives
the number of lanes judged, so that an error taken over few lanes cannot pass for a good one.

## One thread for the load, columns for the history

The simulator needs a single-threaded load, and a second, threaded load for the bench would have been
the same logic twice. The bench keeps the one thread, and moves JSON and sockets for batches to other
threads. Watched tasks go out on the load's own thread, over warm connections.

Tasks and runs are columns of primitives, joined at the end by a 64-bit fingerprint of the task's id.

`LoadBenchmark` runs the load against a stub server in the same JVM that starts every task at once. On
a 32-core machine that other work kept at a load average of about 175, with ZGC and a 4 GB heap:

| load | results a second | delay added to a watched task, p50 / p99 |
| --- | --- | --- |
| 500 tasks a second | 502 | 0.46 ms / 10 ms |
| the streams of `short-tasks.json` | 236,000 | 8.9 ms / 300 ms |

The second run had 8.3 million tasks. Judging it took 11 s, ideal included, and the process peaked at
3.6 GB. The delays include the stub's, and the wait for a core on that crowded machine. At a
load average of about 50 the first run gave 0.44 ms and 3.9 ms. The tail on a quiet machine is not yet known.

## Splits: packet drops, not a relay

A TCP relay in the bench needs no privilege. But all traffic would pass through it even while the
network is whole, and it would have to imitate a refused connection, by which peers notice a crash.
nftables in a namespace of the bench's own leaves the healthy path alone, and keeps TCP's real back-off
after healing. The price is a dependency on `nft` and user namespaces, for workloads with a split only.

## Clocks of other machines

Start waits of a few milliseconds cannot be read off clocks that differ by tens. One reading before the
run and one after would miss what NTP does in between. The pings that keep connections warm were needed
anyway, so each round of them also reads the clock, and records are corrected between neighbouring
readings. This has been tested with made-up offsets and on one machine, not yet across machines.

## A mistake that the tests caught

A repeat was first blamed on the earliest fault that could have removed the peer. A peer that survived a
short split and later left cleanly then counted as "removed". Reruns during a clean leave, which is what
`churn.json` looks for, would have been hidden that way. It is now the latest such fault.

## Suspension

Once slots can be taken back, a scheduler has new ways to look good, and the judge had to close each.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| When does a peer run too many slots? | Count in the order of its own records. | By timestamps: a suspension and the start that it makes room for share a microsecond, and a clock fault reorders them. |
| How close must a charge be? | Within 1% and 100 ms for a run that was suspended. | The old 1.5 times would pass a 10-minute task that paid for 5 minutes of pauses. |
| What memory does a simulated task use? | It may grow to its limit as it runs. The sum is checked just before each end, as it falls at no other time. | A constant cannot fail a rule that trusts a running task's present use. |
| What is a lane due whose tasks are never suspended? | At most its sure share. | Plain max-min would call the pool unfair for not lending it idle slots, and fair for lending them. |
| When does a command start? | When it prints the time. | The worker's record leaves out the launch, and the wait for a busy core. |
| What does a task cost a peer that is short of CPU? | A fixed time at its start and at its result. | A cost for each message would change the load whenever the protocol changed. |

The swarm's new checks were tried on the worker that only freezes when out of touch, over 500 seeds. Sound, it failed none. With 300 ms added to the meter at each thaw it failed 3,
and frozen for half a second in every seven while in touch, 99. The sound worker suspended only 8 runs in all, so these checks see little unless the pool takes slots back.

The load and the judge are 2% of the time of simulating `larkspur-400` (8,484 samples), so they were left as they are. The simulated world is 21%, and the peers' own code the rest.

## Families, and further figures

These details held when the manual was shortened for 0.9.0.

| `--family` | what a seed draws |
| --- | --- |
| `small`, the default | 3 to 13 peers, with a few hard things at a time: widths, memory, labels, caps, tiny lanes or reweights. |
| `large-pool` | 20 uneven teams on 200 peers of 8 slots. Some need labels or whole peers, and 45% have no steady backlog. |
| `large-machines` | 12 such teams on 11 to 36 machines of up to 128 slots, with counted GPUs. Some tasks take a whole machine. |
| `many-teams` | 60 similar teams with backlogs on 384 slots. They arrive together or one by one, and there is no warm-up. The disks may be slow. |
| `many-sizes` | 2 to 5 teams on 5 peers, each with up to 12 sizes of task and 3 priorities. Some need GPUs or a label, or share a cap. |

By default the load avoids the peers that it has stopped or cut off. With `"clients": N`, each watched stream is sent by N clients that are told of no fault. They reach only the larger side of a split, lose packets with a lossy peer, and change peers by the shipped clients' rules.

| name | meaning |
| --- | --- |
| `lanes` | Each lane's slots due, served and excused, its waits, and its `slowdown_p50` and `slowdown_p99`: a task's time over its length. |
| `worst_windows` | For each lane, the judged ten minutes in which it was furthest from its due, and the least part of its due that it got in any while backlogged. |
| `jobs` | The time that each burst took to finish. |
| `utilisation`, `idle_slot_seconds` | Service over the live slots, and the time that idled for each reason below. |
| `time_to_share_s` | From a stream's waking until its lane has 90% of its due. |
| `slowed_tasks`, `suspended_tasks`, `longest_pause_s` | The fractions of tasks that were slowed or really paused, and the longest pause. |
| `tasks_per_s`, `accept_p99_ms`, `cpu_ms_per_task`, `peer_rss_mb` | Results a second, the wait for an acknowledgement, and what real peers cost. |
| `lost`, `duplicate_results`, `double_charges` | Each must be 0. |
| `repeat_runs`, `longest_stall_s`, `holdings_back_s` | Second starts, the longest that a lane stood still, and the time to reclaim a dead peer's allowance. |

Every task has a key that the load chose, and its wait counts from its first try, however often it is refused. `fault_waits` gives the median and the p99 of the worst lane, and the longest wait of any, for these tasks:

| name | the watched tasks that |
| --- | --- |
| `healthy` | started between the warm-up and the first fault |
| `faulty` | started later |
| `after_faults` | waited in the five seconds after each fault. `last_start_there_s` says how long the struck peers went on starting tasks. |

Two kinds of task must wait whatever the pool does, and are counted apart. `orders_in_doubt` were sent to a worker that a fault then hid, or claimed for one by an owner that was hidden too. They must start within a second of either's return. `shard_lost` met a shard without its owner and two more seats.

Only the simulator sees `shard_lost` and `owner_moves`. On real peers, orders count as in doubt if the task's first attempt never ran.
