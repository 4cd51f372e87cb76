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

## URLs, drains and cordons

These details held when the manual was shortened for 0.9.0.

| If | Give |
| --- | --- |
| It should listen on one interface only | That interface's address, and not a name. Debian and Ubuntu resolve a machine's own name to 127.0.1.1. |

A peer's URL has its first `--http-name`. If other peers give the same name, the URL has the host in its `--http` instead, or its advertised host if that is a wildcard. If clients cannot reach that host, put a name of the peer's own first.

| Event | What happens |
| --- | --- |
| A task is stuck on a dead file system | The peer stops and restarts without it. systemd notes a left-over process until the file system answers. |
| An option is wrong, or the key is unreadable | The unit fails and stays down. `journalctl` names the mistake. Its tasks wait for five minutes. |

3. Wait until the peer logs `drained; exiting` and exits with 0. Before that it finishes its tasks, gives clients up to ten minutes to read their output, and has its shards copied elsewhere. `allot status` says if it lacks a peer or room for that.

A peer gives up its vote when its drain begins. So once its shards are copied, taking the machine away costs only its running tasks and their output. To call a drain off, restart the peer on its machine, as by `systemctl restart allot`. If it is stopped before it is drained, it exits with 75.

When a machine dies, you need do nothing. Its shards normally serve again within a second of being needed, and its tasks run again after about 15 s, unless they have run long. `allot status` names it for a day, and `allot peers` lists it as `dead` for a week or until it is back.

A worker that is gone is not listed, and raises no alert. Only a cordon outlasts it, in case it restarts, and the pool kept the latest 32 of those, [which was too few](bugs/cordons-lapsed-while-workers-were-down.md).

A cordoned peer stays a member, keeps its shards, and lets its tasks finish. The cordon follows the peer's ids, so it lasts through restarts, new addresses and a new disk, and you can also cordon a peer that is down. A host's name stands for all the peers on it; for one of them, give its id or URL.

`/readyz` does not say that another peer may stop, so use `allot stop` for that. A new peer has caught up once every shard is on three disks, and suspect peers do not leave the pool without a vote to spare. A shard that waits for an operator holds up only the peers that may have lost a copy of it, such as those on empty folders.
