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
  which shows when a third of 4,000 peers is cut off. Shortening a new link's grace would help, at the risk that one false suspicion on a starved pool sets off the next. It is left as it is.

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

Real processes have yet to confirm the gain. The only runs since were at a load average of 140 to 230 on 32 cores, where strained peers give each other longer: the owner was suspect after 2.3 to 3.3 s,
and 1 run of 12 served within 3 s (2.8 to 4.6 s).

## Not done: removing a killed peer early

A refused connection makes a suspect at once, but removal still takes 13 s. A firewall refuses connections too, and the peer behind it needs up to 10 s to freeze its tasks.
