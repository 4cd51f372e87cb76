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
