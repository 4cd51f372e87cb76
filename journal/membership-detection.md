# Suspecting a peer quickly, cheaply and rarely by mistake

## The problem

Every shard needs all three replicas, so a dead one stalls its lanes until a view replaces it. Three wishes pull apart: notice silence in about 2 s,
spend almost nothing when idle, and leave a starved but healthy peer alone. Figures are simulated unless they say otherwise.

## Beats

Each of 8 links carries one beat a second. 100 peers, 50 silent failures, time until all see the suspect:

| Schedule | Least | Median | Most |
| --- | --- | --- | --- |
| All 8 beats together | 1.9 s | 2.4 s | 2.8 s |
| **Two beats every 250 ms** | 1.9 s | 2.1 s | 2.3 s |

The traffic and the shortest pause that is noticed are the same. The loser is a one-line change in `Watch.tick`, and was not committed.

## Self-doubt

100 peers that each run 40 ms at a time, with random waits of 400 ms on average and 2.5 s at most:

| | Outcome |
| --- | --- |
| Fixed timeouts | The pool never settled: 176 epochs in two minutes, with removals. The run ended at its first seed. |
| **A late timer lengthens the peer's own patience, and what it asks of others** | No suspicion in 10 runs of a minute |

Real processes were harsher than that model. 48 cold JVMs on 4 cores, of a machine with a load average over 100, removed nobody but wrote 6 views with new suspects, all around start-up.
My guess is that a peer's worst stall comes just after admission, when it opens its store, before any lateness has warned its neighbours. A new member now asks for 3 s.
That is unproven: afterwards 16 cold JVMs on 4 cores, at a load average of 120 to 320, still wrote 2 such views, and 5 on 2 cores wrote none.

In that pool of 5, polled over HTTP, a stopped peer showed as suspect after 2.1 to 2.5 s (4 tries) and a killed one after 92 to 355 ms (8 tries). The aim for the second is 30 ms,
and it has yet to be measured on a machine with CPU to spare.

## Who is told

Reasoned, not built: in Rapid every observer broadcasts its alert, which makes each peer's cost grow with the size of a failure. Reporting straight to one proposer would cost it
2,600 TLS handshakes when a third of 4,000 peers is cut off. So a report goes to a voter picked by the reporter's id, and that voter passes it on over a link that is already open.

The proposer may be what failed. An observer therefore looks for one that answers after 0.75 s of silence, a second before its accusation is due.

## Knowing that one is on the smaller side

A minority's peers still hear each other, so silent links prove nothing. A periodic roll call by the proposer would have made every peer's right to work hang on one process.
Instead each beat carries a byte for each voter: how long ago it was heard, by any path.

## What went wrong

- **Removed peers behind a partial cut came back every 22 s**, were suspected, and were removed again. I had foreseen that, and made a returning peer reach its future neighbours first.
  But these peers had been voters, and their stale views let them in by the path meant for power cuts. A voter now turns away a non-member that is behind.
- **An adaptive timeout never forgot** (swarm seed 847). One receipt that had waited out a pause set the timeout to its 4 s ceiling, and it only fell with further receipts, of which an idle pool has none.
  Later, passing two dead voters took 8 s. The measurement now lapses after 5 s.
- **A peer that fails with nearly all its neighbours has no second accuser.** The proposer probes it itself, or the rings close and give it new neighbours. Either takes about 3 s more,
  which shows when a third of 4,000 peers is cut off. Shortening a new link's grace would help, at the risk that one false suspicion on a starved pool sets off the next. The next sections cut the first case to 2.2 to 2.9 s.

## Where a silent failover's time went

With an owner stopped in a full pool of 5 real peers, its lanes served again after 2.8 to 3.25 s, against a limit of 3. The obvious cure was a shorter timeout. The records said otherwise:
in three runs the owner was suspect after 2.0 to 2.1 s and its lanes accepted tasks 0.1 s later, but few tasks started, and in one run none at all until 3.05 s. That is when an unrenewed loan of a slot lapses.
The survivors' slots had been passed on to the dead owner, or spent on claims that could not commit, and their workers believed them to be with healthy owners.

| Simulated: 32 surviving slots, 2.4 s after each of 5 deaths | Runs with over 28 busy | Fewest busy |
| --- | --- | --- |
| Wait for the lapse | 1 | 4 or fewer |
| At each view, recall loans older than 1.5 s (not committed) | 3 | 23 |
| **50 ms after a view that replaces a failed replica, recall every loan and lend again** | 5 | over 28 |

The second was not enough, presumably because slots go on being passed to the dead owner until it is suspect. The third costs each worker with a free slot about two messages for each such view. No timeout changed, so a starved pool is as safe from suspicion as before.

On real processes that was not enough: `blackbox/run owner-vanishes` took 2.56 to 3.20 s, nearly all of it detection.

## A shorter limit, only where it matters

Replicas notice an owner's silence at most 250 ms before its ring neighbours do, so other witnesses alone gain little. What they add is the knowledge that the silence is costing something.
A replica that has had traffic in the last second now asks its owner at every tick, and accuses it after 1 s. Idle peers and plain workers keep 2 s, and send nothing more.
Lowering the limit for all, and letting replicas bench their owner, were only reasoned about. Five real runs, at a load average of 19 to 84 on 32 cores: 1.39, 1.56, 1.63, 1.70 and 1.53 s.

The price showed on starved machines. 20 real peers on 2 cores, false suspicions in each run:

| | With the ahead-of-time cache | Without |
| --- | --- | --- |
| Before | | 11 |
| The shorter limit | 12 | 18 |
| And a newcomer's seats [double](shard-placement.md) | 5, 1, 1, 4 | 7 |
| **And its first answer may take 3 s** | 1, 2, 0 | 2 |

We had meant to remember a peer's early stalls for longer. The logs of its timer said otherwise: nearly every false suspicion came 1.5 to 2.2 s after an admission, often with no long stall, before the first link to the newcomer had opened.

200 real peers on 32 one-core machines, before the last row, did worse: about 170 views of suspecting and restoring in 45 s, and three healthy peers of one machine removed. The logs do not say which rule removed them. Two could have:
a slow peer lost "quarrels" to lone accusers, and its links were never steady enough. Both were changed, and each restored suspect or slow answer now makes a peer wait longer before it accuses.
The same rehearsal on later code, which also had the last row, gave 33 suspicions instead of 134, 7 freezes instead of 32, and no removal. With 14 peers on one core and a light load, neither build suspected anyone.

## A third of 4,000, on busy machines

The [real split](real-machines.md) took over 10 s to suspect, and hundreds of healthy peers with it. The simulator showed both once it charged for handshakes and views, and let the cut spread (`SlowSplit`). They had different causes.

**Slowness came from impatience.** A peer gave a voter 200 ms. With 2,600 peers dialling at once that was too short, so each went on to the next voter, until all voters did nothing but handshakes.
The wait now grows with the pool, each peer has its own order of voters, and the two chairs come last.

**Healthy suspects came from symmetry.** A machine that the cut has reached has lost a third of its links, while its far neighbours still reach the voters and accuse it. Now a peer that misses a neighbour first says that it is there,
and those who are heard are judged last.

| The cut spreads over, and links take up to | All suspect, before and after | Healthy suspected | Healthy frozen |
| --- | --- | --- | --- |
| 0 s, 10 ms | 17.4 s, 3.3 s | 17, 0 | 2,667, 0 |
| 0 s, 2 s | 18.7 s, 5.5 s | 36, 0 | 2,667, 0 |
| 20 s, 10 ms | -3.1 s, 9.7 s | 538, 49 | 210, 0 |
| 20 s, 2 s | -1.5 s, 11.3 s | 386, 49 | 287, 0 |

Trusting a peer's word for 6 s instead of 2 cut the healthy suspects from 159 to 48, but 9 were removed: their far neighbours lingered, so their links were never steady. While many are accused, most of the links now suffice.

With shards and load on top (`larkspur.json`, links of up to 1 s; the harness was not kept), a sudden cut had left 9 shards serving for 16 s, with starts falling to 3 in 2 s. Now 63 serve after 6 s.

**A spreading cut got better and worse.** Two seeds each; the draws differ between builds.

| | Healthy suspected | Healthy removed | Shards lost beyond those wholly on the far side |
| --- | --- | --- | --- |
| Before | 502, 538 | 1, 49 | -1, -1 |
| Those heard are judged last | 190, 851 | 2, 0 | 7, 3 |
| They also keep their shards against two accusers | 104, 187 | 0, 0 | 7, 5 |
| **And against one, unless most neighbours accuse them** | 144, 291 | 0, 0 | 4, 3 |

Far peers now stay trusted for longer, so they are picked as replacements, and a set that is shuffled often enough ends up wholly on one side. That is our reading, and we did not trace it. A replica is still benched after 0.5 s, before its word can arrive.
Ignoring benches while a cut spreads is the next thing to try.

Starved peers were still removed after all this. [Starved or stopped](starved-or-stopped.md) goes on from here.

## Not done: removing a killed peer early

A refused connection makes a suspect at once, but removal still takes 13 s. A firewall refuses connections too, and the peer behind it needs up to 10 s to freeze its tasks.

## Membership in detail

These details held when the manual was shortened for 0.9.0.

A peer that has tasks writes to its disk every 10 s. If a write neither ends nor fails for 30 s, the peer asks to be a suspect, and is then removed. It joins again when its disk answers. While a stable peer has its turn to stop, the others write every second, and one whose write takes 2 s puts itself on probation, so that the grant does not count on it. A voter whose writes have failed for 30 s does the same, once it runs no task and no shard lists its disk.

- A split that spreads over many seconds can draw a few shards to the losing side, where they wait until it heals.
- A peer that fails together with all its neighbours is suspected only after about 5 s.
- Only a call or a notice raises a doubt. An owner that just works off a backlog is replaced when it is suspected.
- For some minutes after a false alarm, a takeover from one machine takes up to 0.4 s. While peers keep stalling, it takes up to a second.
- If an owner and a worker go silent together, the tasks that the one had just claimed for the other wait for the worker's removal, as their orders may have arrived.
- A voter counts as failed until it is removed, even if a new peer has joined meanwhile. For a dead one that takes 13 s, and for one whose disk refuses writes a minute or more. So a new peer is ready only once it has itself heard of enough voters to spare one.
