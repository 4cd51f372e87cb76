# Silent workers, lost packets and patience that never fell

## The problem

[The quick takeover](quick-takeover.md) met its targets on the three simulated seeds that had been traced, with every peer stable. Three other measurements did not.

- Seeds 4 to 6 had a wait of 5 s in a flapping zone, 2.3 s with lossy machines, and a p99 of 123 ms for a job of 200.
- With nine stable peers and 141 worker-only ones, a silent zone made tasks wait 15 s.
- On 150 separate machines, at f9b82265, a cut zone gave a p99 of 1 to 2.5 s, and of 4.1 s for tasks in a job. That cut took 1 to 2 s to spread.

Each long wait was traced by its messages. The real peers for that were twelve processes on five shared cores, with a patch that logged every message's kind.

## What the traces showed

The first seven mends were measured together. So the cost of each cause is the wait that was traced to it, and not the difference between two runs.

| Cause | Cost | Mend |
| --- | --- | --- |
| Suspicion set off an evening out of owners. A shard that moved forgot which orders had never left. | 14.7 s | The old owner tells the new one (`UnsentClaims`). Owners are not evened out while a peer is suspect. |
| Probation names only peers with seats. Each shard found a zone's 47 dead workers one by one, and a new owner gave each 150 ms. | 0.3 to 0.4 s, by reading | Calls pass over a zone whose stable peers are mostly silent. The first commit sets the roll call's patience. |
| Orders went through a home that had just died, and were asked about after a second. | 1.1 s | A view that passes a home over has them asked about after 50 ms. |
| Peers that answered again filled the limit on probation. | Seconds | They make room for the silent. |
| An idle lane kept one refusal from its last job, as only busy lanes were ticked. Its next job then started eight tasks for each round of prices. | 123 ms, now 10 | Idle lanes forget refusals too. |
| A lossy machine earned its tasks back again and again. | Work until the fault's end | It reads its own loss from TCP, as below. |
| A lossy gateway answered its clients' probes while their calls were stuck behind it. | 2.9 s | A peer that is passed over says `Allot-Slow`. Clients leave it in the middle of a call if another answers. |
| The Python client waited 1, 1 and 2 s to connect to three dead peers in a row. | 4 s on real machines, by the pattern of its waits | It sends scouts while it connects. |
| A gateway learnt its patience from nudges, and a patient one sends none. So a slow spell left it at a second for good. | 0.6 s before the first doubt, on real peers | It halves every 2 s. |
| One false alarm, as from a cold JVM, could make the sentinels wait 1 s for ten minutes. A verdict also waited until every silent peer was overdue, which a spreading cut puts off. | By reading, the 2.5 s on real machines | Patience at most quadruples, zones have their own, and a verdict does not wait for latecomers. |
| A decider waited 500 ms for a dead worker's price. | 0.5 s on real peers | It waits 75 ms once most have answered. |
| A client that left a silent owner went to its usual peer, in the same zone. | About 0.2 s on real peers, by reading | It goes to the peer that answered its scout. |

Sealing is unchanged. The one new rule of safety is that a closed shard sends no orders, so that it may name those it never sent. The swarm catches an owner that names sent ones too.

## Results

These are simulated, and give the worst lane's p99 in the first 5 s and the longest wait, in ms. "Before" is the worst of three seeds, and "after" of seeds 11 to 15, which were not traced first. The lossy rows are of seeds 21 to 25, as seed 15 had a wait of 1,210 ms and work after 25 s, and led to two more mends. That wait itself was not traced. With nine stable peers, half of the watched lanes send their tasks in a job only in "after".

| | Before | After | Target |
| --- | --- | --- | --- |
| Nine stable: two of them and six workers silent | 161; 289 | 163; 181 | 250; 500 |
| Nine stable: a silent zone | 312; 14,669 | 163; 208 | 400; 1,000 |
| The same after four stalls, whose waits count too | 623; 15,167 | 301; 304 | 400; 1,000 |
| Nine stable: a flapping zone | 2,134; 5,536 | 163; 246 | p99 500 |
| Nine stable: two lossy machines | 1,165; 3,193 | 474; 478 | longest 1,000 |
| 150 stable: 5% silent, with owners | 164; 181 | 169; 185 | 250; 500 |
| 150 stable: a silent zone | 170; 177 | 138; 188 | 400; 1,000 |
| 150 stable: a flapping zone | 177; 4,990 | 138; 232 | p99 500 |
| 150 stable: two lossy machines | 257; 2,270 | 601; 948 | longest 1,000 |

The 4,990 ms was not mended, but is now counted apart. Its owner and its worker went silent together, between the claim and the orders. The measurement excused such a task only if it then ran as a second attempt. It now asks whether the claim was the hidden owner's, and its worker hidden too. Up to two tasks in a run were in doubt in one of these ways. Each waits for its worker's return or removal.

On separate machines at c1dd7752, with nine stable peers and 141 workers, two stopped zones were passed over after 299 and 316 ms. Tasks were accepted within 405 and 528 ms, and the second zone's starts had 420; 531. A stopped 5% took 608 ms to be passed over, and gave 418; 602, which misses its target. A cold peer had caused a false alarm 94 s before, and patience then halved only every five minutes. It now falls much faster, which no run on those machines has checked.

The twelve real peers on five cores, whose healthy p99 was 234 ms, had longest waits of 162 ms for one silent peer, 626 for a stopped zone and 1,261 for a cut one. That last wait began 2 s after the cut, in tasks that were accepted at once. Its cause was not found; my guess is the pacing of an owner that is short of CPU.

## Telling loss from stalls

| Option | Verdict |
| --- | --- |
| Longer runs of timely polls | It was in use. Quick polls reveal each other's losses, so TCP mends them before they look late. |
| Timing the way back of each answer, with other peers as controls | Not built. It needs a trial of many polls, and a peer with long turns looks lossy. |
| **TCP's own counts** | Chosen. They cost a system call a second for each link in use, and a stall loses nothing. Duplicates are subtracted, as a late acknowledgement has packets sent again too. |

The first rule took 5% for heavy. A story in which a machine loses a tenth, and must go on working, failed with it. A plain limit of a sixth failed there too, by chance, and took over 10 s for an idle worker. So a busy peer needs six losses more than a sixth, and an idle one keeps the first rule. On real peers, one that lost a quarter stood aside within about 2 s, and no other ever did.

A lossy sentinel's release of a peer once seems to have arrived 20 s late, and gave it tasks again. Releases now lapse. A peer with many quiet links also took over 20 s to notice its loss, as each link had to lose twice. Now two links must.

## Links in bursts

- **Heirs.** Among 150 stable peers, one made 49 handshakes in the second of a takeover, at 3 to 13 ms of CPU each. All peers with seats now keep links to each other, at most 319 with 64 shards, and dial four a second. Links only from followers to owners would not do, as a lost zone makes 21 heirs that need each other. Their memory is not measured.
- **Busy owners** dial their workers, 16 a second. Before, each worker dialled two owners a second, however many others did. Making workers wait ten busy seconds would only have moved that burst.
- **Stand-ins.** Two thirds of the workers lose a watcher with a zone, and all dialled another a second later. They now spread that over 20 s.
- **Homes** still move with shards, as a home takes offers and so must be an owner. A worker-only peer's moves to its other watcher, on an open link. Only pools of thousands of stable peers pay for this.

## The healthy wait

| Step | Hops | Syncs |
| --- | --- | --- |
| Client to owner | 1, or 2 by a gateway | |
| Opening its job, if it has one | 2 to 4 | 1 |
| The commit. Meanwhile the notice and its answer take 2 hops, or 4 through a home. | 2 to 4 | 1 |
| The orders | 1, or 2 through a home | |

With hops of 1 ms, syncs of 0.5 and a launch of 3, the floor is 7.5 ms. Through a gateway and a home it is 11, and in a job 15.5. On separate machines, with nine stable peers, the medians were 15.6 without a job and 21.6 in one. The p99 there was 48 to 58 ms, on hosts where `/healthz` alone had a p99 of 12 and a launch of 12 to 13. So 20 ms was out of reach on those hosts, and nothing here brought the median nearer its floor.

Two steps could go. Calls could prefer workers with a link of their own, which saves up to three hops but bends consistent hashing. A job's opening could run beside its task's commit, but it is what keeps a job from ending too early.

A job's pieces already go to their shards without waiting for each other. On separate machines a job of 200 had a p99 of 72 to 108 ms before the mend above, with launches alone at 19 to 44.

## Wrong guesses

- I took the 4 s of tasks in jobs for lost calls to the job's home. Those calls are now followed up as submissions are, but the waits were the client's.
- I first had calls pass over a zone for its whole probation. A zone that had paused for half a second then got no work from an idle pool for 30 s.
- I expected shared patience to cut the 28 moves under 290 stalls to a few. Four seeds now have 10, 13, 14 and 28. In the two that were read, that is one or two false alarms in the first seconds and none after, as each moves about 14 shards there and back.
- I expected cold code to matter. On real peers, an heir's first shard took work about 40 ms after the view, so no state is kept warm.

## A peer that has become slow for good

Bounding what one false alarm teaches had a cost, which `NoticeStoriesTest` caught. A peer whose answers all took 400 ms more got no task for 4.5 s, as its measured distance rose by only a quarter with each answer. Three round trips in a row within 15 ms of each other now set the distance at once.

## Membership in detail

These details held when the manual was shortened for 0.9.0.

Each peer reads from TCP how many of its packets were lost (`PacketLoss`). If most of its links keep losing some, and more than a sixth of all are lost, it puts itself on probation and answers no polls until 30 s after the last such finding. An idle worker sends too few packets to be that exact, and may do so from a twentieth. A worker ends its own probation. At most a tenth of the stable peers and a tenth of the workers stand aside in this way, or one of each.

A peer that knows that it is passed over sends clients away with the header `Allot-Slow`.
