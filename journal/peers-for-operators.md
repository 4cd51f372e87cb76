# Cordons, and peers that are gone

**Problem.** A trial as an operator found no way to rest a machine without stopping its peer. A peer that died vanished from every list after 13 s. With three of five dead, the other two listed all five as up, since no view could be agreed to say otherwise.
The options below were compared by reading; none turned on a measurement.

## Where a cordon lives

| option | verdict |
| --- | --- |
| A file in the peer's data folder | It cannot be set while the peer is down, which is when it is most wanted, and a new disk loses it. |
| A fourth state of a member | A state ends with the incarnation, and a peer can be cordoned and suspect at once. |
| **A list in the charter, copied to a flag on each member** | Chosen. Changes of the charter are ordered, so a late cordon cannot undo an uncordon. The flag spares the scheduler a search. |

An entry matches the same data folder, or the same host name at the same address. The address alone would cordon a stranger that was given it later.
The swarm's check that a cordoned peer starts nothing failed at its 17th seed: a task that runs at most once had its slot already, and started when its allowance came.

## Who is gone

The view keeps the latest 256 peers that were removed, with the time by the proposer's clock. A list at each peer would be lost by a restart, and would differ from peer to peer.
They are apart from the members in the API, because programs count those.

Peers that left are kept too, for Prometheus. It keeps the last list of a discovery URL that fails, so a drained peer stayed a target and alerted. Exporting every expected peer would cost a series for each of 4,000, and would silence a listed machine that never joined. So the rule leaves out those that are known to have left.
The price is that a peer which was stopped in good order, and never came back, raises no alert.

## When no view can be agreed

Every beat already carries the age of the news from each voter. A peer that has not heard a majority for 6 s uses those ages to correct its list. It has no such news of peers that do not vote, and calls them unknown.

## The start wait

The pool's own figure ended at the claim, before the commit that is most of the wait. It now ends at the worker's time of the start, held between the commit and the moment that the task's use so far allows.
Taking the worker's clock alone would show its error as a wait. Taking the report's arrival alone would add the report's own delays. In a story with clocks minutes apart, both percentiles matched the true waits.
