# A stable peer that is away keeps its copies

## The problem

The planner replaced a suspect at once, its stand-ins copied every shard, and the peer deleted its own sound copies when it returned. The planner then evened the load out by copying them back. A pause of 5 s moved 315 MB in a pool of six with 600,000 tasks, and 60 s away moved 373 to 418 MB. The cost went with what the pool had kept, and not with what the peer had missed.

## Options

| Option | Verdict |
| --- | --- |
| Keep the seat, and move only ownership | Only reasoned. A set of four then has no spare, and a zone's loss stops shards. |
| A new kind of seat, and a list of absent disks that pins undo records | Only reasoned. Sealing, trimming and the dropping of copies would each need a new rule. |
| **Leave the set not whole, and only put off the copy** | Chosen. |
| Wait only if the shard is large | Only reasoned. The peer would lose its small shards, and the planner would make up for those with any shards, large ones too. |

A set that is not whole already keeps its undo records and its earlier disks, and recovery can already join one disk's history to another's new writes. So the wait is a delay that the protocol has always had to survive. What is new is one field, `ReplicaSet.grace`, and the return of a seat.

## What reading the code changed

- **The first rule began the wait when a whole set lost a seat.** But a silent owner is replaced before it is suspect, and that term never becomes whole. So a grace period begins with any change of a whole set that moves no disk on purpose.
- **A second failure first ended the wait for good.** Two pauses that overlap would then cost a full copy. Now the stand-ins copy only while fewer than three seats have the history.
- **The planner must stand still.** Stand-ins make the load uneven, and sets that had lost nothing would have been moved to even it out, and then moved back.
- **A stopping peer waited for its sets to be whole,** which would now be ten minutes. It waits for `STEADY`, which the owner proposes once it has seen three full copies in the new term.
- **A returning peer patches two shards at a time,** and owners would have sidelined it after 5 s for the others. It now tells them that it is queued.
- **Every view carries a set's earlier terms.** A flapping peer would have grown those for ten minutes, so 32 terms end the wait.

Two guesses were wrong in tests. We made every planned stop wait for an absent disk, and a story showed an operator's stop held up by a machine that had lost its power. Only a peer that is restarting is worth that now. And the status first listed the wait as stuck, which `docs/recovery.md` tells an operator to act on. It is a risk line.

A peer that is sidelined as slow at first ended the wait, as one with a full disk must. But it asks for its seats back after as little as 10 s, so its store was copied away and back. Now only a disk that is short of room ends the wait. The cost is that the planner stands still for a slow peer too.

## What holds

While one peer of a set of four is away, each new batch is on three disks, and the history is on three running disks and the absent one. So any two further crashes lose nothing. After a second failure the history is on two running disks and two absent ones, until it is copied. Before this change that state needed two failures within one copy's time. Now they may be ten minutes apart. With five seats it takes a third failure.

## Checks

`model/away.pml` has sets of four, two departures, and any two disks emptied or rolled back. It holds in 14.8 million states, and catches six planted variants. With five seats and one such disk it holds in 9.0 million. Six disks with three departures did not finish in 300 s. The model has no abandoned batches, which `seal.pml` covers, and lets a seat be patched from any listed disk, which the code does only in a recovery.

A tenth of the swarm's seeds end with `LongAbsence`, in four to nine peers: 3 s to 8 minutes or for good, by pause, cut, crash, power loss or SIGTERM, and up to half with a second failure. It judges by the rows on the disks. It catches six planted bugs, the slowest at seed 251. Trimming by age could not be planted there, as it takes as long as the grace period.

## Measured

Real peers on loopback, all on four cores of a busy machine, with 600,000 tasks kept and 550 a second running. Each is one run. A build with counters gave the bytes of rows in patches and history, and in the batches that the absent peer's sets committed without it.

| Pool | Absence | Missed | Patch | History | Whole after its start or resumption |
| --- | --- | --- | --- | --- | --- |
| 6 in three zones | Pause of 5 s | 3.6 MB | 4.7 MB | 0 | 3 s |
| The same | Kill, 60 s | 38 MB | 35 MB | 0 | 12 and 17 s, in two runs |
| 4 in one zone | Kill, 300 s | 216 MB | 185 MB | 0 | 28 s, beside two test runs on the same cores |
| 9 in one zone, at 220 a second | SIGTERM, 20 s | 3.5 MB | 3.3 MB | 0 | 14 s, of which 7.5 to start |

"Missed" starts only when the seat is lost, so it leaves out the first 2 s of the pause. The first measure, all bytes that the other peers sent beyond their usual rate, showed 44 MB during a 60 s absence. That was mostly the absent owner's own sending, which had moved to them.

A patch went at only about 8 MB a second there, as its source read each row on the protocol thread. [Copying in bulk](copying-in-bulk.md) has what was done about that.

In a pool of five with 100,000 waiting tasks, one peer was killed for good. The wait ended after 602 s, and at 608 s all 64 shards were whole on four seats, with no operator.

In that pool of nine, a second peer was killed 10 s after the first. The shards that had lost both copied 30 MB, and were on two running disks for up to 4.9 s. The others went on waiting. No request was refused, and the longest wait for a result was 0.7 s, against 0.3 s at the first failure. That time grows with the shards' size.

## Filling an empty peer

History came as one piece of 512 rows at a time, read on the source's loop, and usable only at the very batch at which it was read. Now a piece is 128 KiB from a snapshot, read beside the loop. The receiver leaves out the rows that its undo records show to have changed since. Up to eight pieces are under way, fewer when one takes over 20 ms.

Four real peers on the same four cores, with one emptied. Times run from its admission until the last shard is whole. The last column is another lane's time from a request to its result.

| Build | Tasks | Seconds | Tasks a second | p99 in ms: quiet; filling |
| --- | --- | --- | --- | --- |
| Before | 1.5 million | 49.4 | 30,000 | 29; 61 |
| After | 1.5 million | 8.3 | 180,000 | 38; 71 |
| After | 3 million | 17.8 | 170,000 | 63; 86 |

The quiet figure varied from 19 to 63 ms between runs, so these do not show that the p99 stays within twice that.

The three changes were not timed apart. The target of 560,000 tasks a second is missed. A task is two rows and 220 bytes, so that would be 125 MB a second, which neither the disk nor loopback limits. Each row still passes the codec, TLS, the redo log, RocksDB's log and its memtable in a cold JVM, and the planner doubles a newcomer's seats in rounds. [Copying in bulk](copying-in-bulk.md) has the limits, and a trial of table files.

## A trial by a second model

A model that had not written the change read it, and ran real peers on four cores of a busy machine. Nothing that was acknowledged was lost.

| Trial | Result |
| --- | --- |
| Seven peers with 120,000 waiting tasks, under new tasks and cancels of the old ones. In seven waits, two more disks were wiped before or during the patch, or the absent disk came back old, or was forgotten. | All 165,600 tasks were there, none of 17,000 results that had been read had changed, and the ledger matched. The pool was whole 4 to 9 s after each return. |
| The black box's new scenarios in `absences.py`: an old disk, two disks destroyed, two power cuts, a full disk, a backup, SIGTERM, a drain and `stop --all` during a wait, and `upgrade finish` after a roll from 0.8.0 with a peer away | No promise was broken. Three of them ran only with a misspelled pattern for the risk line, which was their one complaint. |
| `wiped-in-turn`, `disk-forgotten`, `roll-is-held`, `zone-lost`, `laggard-survives`, `all-replaced` | They pass unchanged. |

`stops-while-away` and `full-disk-while-away` first ran beside the pool of seven, with 20 peers on the four cores and round trips of 2.6 s. Neither was healthy within 60 s then, as peers kept being relieved and sidelined. Both pass without that pool. Whether the earlier code settles under such a load was not tried.

- **A full disk could not make room.** A store that cannot be written is erased once no shard needs it, and that was taken to mean once every shard is whole. A wait for some other peer put it off for ten minutes. Steady is enough now. The folder of a damaged store still waits for whole, on purpose: its mark also says that the disk is no witness of the terms that a waiting set still lists.
- **The swarm had become weaker in two ways.** It took a shard that waits for a lost disk for whole, so only 2% of the seeds, and only from a calm pool, showed that such a disk is ever replaced. Every seed now ends by demanding that. And its operator forgot any awaited disk when a stop was slow, which would have hidden a stop that the wait holds up. It no longer does.
- **Owners stand still too.** Only a whole set changes its owner without need. So a peer that is passed over during another's absence owns none of the waiting shards until that ends, and a relieved peer is tried without them. Letting steady sets move would spend their 32 terms.
- **Three old disks are noticed less often.** The view knows only of the last whole term that it has written. Disks that are all rolled back to that term now pass unnoticed for the ten minutes, and not just for one copy's time. That is beyond the two that are promised.
- **The model patches in one step.** A long patch is written in parts, and the copy is no source between them. The view counts that seat among the three with the history, so after a second failure the stand-ins wait for the patch, not for their own copy.

In a pool of five, a backup was saved and 60,000 results expired while one peer was away. It was whole 7 s after its start. The other four were then wiped two at a time, and exactly the 5,010 waiting tasks were left.

### A story that had passed by luck

`ShortLaneStoriesTest` ran shares seed 810010, which failed with this change: t2 was 5.2% short and t5 6.5% over. Without the change, the same workload fails under each of the simulator's seeds 1 to 4, in the same two lanes, by 5.3 to 6.3% and 7.1 to 9.4%. So the miss is the scheduler's. t2's bursts need the two scarce peers that t5 also uses, but we did not trace it. It is now an expected failure in `MissedSharesTest`.

The rule that the seed guarded has a story of its own. A lane that is due 3.5 slots gets 3.53 with the rule, and 4.00 without. Six earlier drafts passed without the rule, probably as some other lane was short enough to slow the overserved one anyway.

## Copying at once after all (Q7 of 0.9.0), tried and removed

One line makes stand-ins copy as soon as no spare copy runs, while the absent peer keeps its own (9cb80e08d). `aSecondFailureLeavesHistoryOnThreeRunningDisks` then passed, and 15 other cases of `AbsentPeerTest` failed. Three that count bytes showed 1.8 to 3.9 MB of history copied in those small pools, where none is now. That is the cost that this design removed, and it grows with the store, at every pause and every restart of a roll.

No rule has both. Three running copies after two failures take four before the second, and the fourth is a copy of everything. The promise holds either way, as the history stays on four disks.
