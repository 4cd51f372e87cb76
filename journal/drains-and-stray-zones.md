# Votes of draining peers, and stray zones

## A drain kept its vote until its last task ended

Seven of twelve real peers were drained under ten-minute tasks. They handed over every shard in seconds, and were taken away after 30 s. The five that held all the data stopped until `allot recover`, as seven of twelve votes were gone.

| Option | Outcome |
| --- | --- |
| Never seat a draining peer | Only reasoned about. With three peers up, four seated suspects and five draining, the next view has three running voters of seven, and can decide nothing. |
| Seat just as many as a majority needs | Only reasoned about. After one of three stable peers failed, it would call draining peers back, which are the likeliest to vanish next. |
| **Keep the seat until the others are a majority with one to spare. Take a new one only if it would be vacant.** | Built. |

A machine that is given notice is often drained and then sent SIGTERM. A stopping peer is also `DRAINING`, and stopped peers keep up to eight seats for a day, so the first sketch would have seated those peers again at the worst time. Now no peer gets a new seat once it has begun to leave.

Two of the first tests were wrong. They expected that peers which drain together keep or lose their seats together. Their pleas arrive in separate views, so the first few give up their seats and the rest keep theirs. When too many drain for any drain to end, the pool therefore has three voters until a peer is added. That is the price: it can then lose one voter, as it could once the drain had ended. In return two stable peers outlive the loss of all the rest.

The second step of a drain, in which a resignation takes the vote and a later view removes the peer, stays for those that had to keep a seat.

## Three peers with `--zone` held three seats of every shard

The planner ranked zones above load without limit, and took "no zone" for a zone. So the first three peers that were given a rack each drew a seat in all 64 shards, and so did one machine whose zone was forgotten or mistyped.

| Option | Outcome |
| --- | --- |
| Merge tiny zones into one | Only reasoned about. Three strays would still hold half of all seats, and one typo a seat in every shard. |
| Ignore a zone that is much smaller than the largest, or bound every zone's load | Only reasoned about. With 360 + 20 + 20 peers, most shards would lie wholly in the large zone. It would also defeat a small third zone that is added to two on purpose. |
| Count a stray with the largest zone | Only reasoned about. If it really stands in another, that zone may hold three seats of its shards. |
| **A stray is a zone of its own, but only up to an even share of the seats** | Built. A stray has no zone, or is alone in one. |

Only the operator knows whether a small zone is meant. Two peers with the same name are taken as meant, which is also the least that a fifth seat as 2 + 2 + 1 needs of each zone. With zones that are paths, the same test can be made at the outer level. In a pool of up to eight, a lone peer's zone counts in full, as a seat in every shard is at most twice its share, and 4 + 1 + 1 would otherwise put whole shards in one zone.

The penalty depends only on the peer's own load, so each move still lowers a sum and the planner comes to rest. In a pool with no zones it rises with the load, and changes no choice.

What it costs: a pool that left its main site unnamed and named only a second one had two seats in each, and now gets seats by load. It must name both. Three named zones of two peers each beside one of thousands still hold three seats of every shard. Voters are drawn as before, with "no zone" as one zone.

## Membership in detail

These details held when the manual was shortened for 0.9.0.

A draining peer gives up its seat when its drain begins, as it may vanish before its tasks end. It keeps the seat only for as long as the other voters that are up would not be a majority with one to spare, and takes one again only if there would be fewer than three.
