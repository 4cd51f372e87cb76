# Four disks, answering after three

**Problem.** Every commit waited for all three replicas. So a start waited for the slowest of three syncs, a dead replica stopped its shard until membership had replaced it, and a slow one had to be found and swapped quickly.
Finding it took `Patience`, which guessed how strained the pool was, and a judge of disks; their swaps [fed on themselves](swaps-under-strain.md).

**Decision** (cea709e3). A set has four seats, and a batch commits on any three, which need not include the owner's disk. `Patience`, the judge of disks and the resending of batches are gone. One rule is left: a seat that is 5 s behind is sidelined.

| Option | |
| --- | --- |
| Two of three | Breaks promise 2. |
| Three of five | Hides two bad replicas, for two thirds more copying. Sealing needs three answers. Only reasoned. |
| **Three of four** | Sealing needs two of the four, or the old owner alone, which has written every batch. |

## What had to change

- **A patch has a moving goal.** The log used to stand still until every seat was patched. Now each page says how far its source has written. The same patch mends a lost batch, so the owner keeps none to resend.
- **Undo records are kept from what every seat has synced**, not from what is committed. Otherwise a slow seat with the history and a new seat with the latest batches could not be joined after two deaths.
- **Three machines get three seats.** Two of four would share a machine, and a commit could then be on only two.
- **A shard stays open when only its followers change** (ed52d5fd). Loading it again asked every worker about every claim.

## Checks

`model/seal.pml` holds for sets of three (2.3 million states) and of four (118 million, 12 minutes), through three terms with any restarts and two old or empty disks. It leaves out history, and a change from three seats to four.
Its one violation was the model's own: it counted acknowledgements of one batch for the next.
Replication's swarm passed 12,000 storms before the last two changes and 6,000 after; in a third of them one seat lags while two peers die for good. The whole pool's swarm passed 1,500 seeds.
The model catches its eight planted bugs. The storms missed four in the code, which have tests of their own: one witness, an owner whose disk failed, trimming by what is committed, and a batch taken during a patch.
The pool's swarm stopped catching "trust an old disk", as one old disk now misleads nobody alone. Its rollback now leaves only a lagging replica beside that disk, and catches it on 4 seeds of 600.

## What it costs

`./allot bench workloads/short-tasks.json`, 32 cores, in turn:

| | tasks a second | CPU a task, ms | longest stall, s |
| --- | --- | --- | --- |
| Three of three (ad28eec4) | 106,000, 98,000, 108,000 | 0.119, 0.127, 0.119 | 1.0, 0.5, 0.4 |
| Three of four (cea709e3's change, on ad28eec4) | **52,000**, 90,000, 89,000 | 0.208, 0.145, 0.147 | 5.4, 0.5, 1.2 |

**Wrong guess: that a saturated pool would keep its replicas level by itself.** Nothing slowed the owners for the slowest peer. A trace showed a cold peer over 3 s behind on all its shards, and its own shards' messages waited in the same queues.
Since 7b7c1fda a shard waits for a replica that is 128 KiB behind and still advances. A quiet shard never gets that far ahead, and a busy one waits no more than it did with three seats.
**That mend has a test, but has not been timed alone.** It cannot win back the CPU of the fourth copy.

The store takes a third more disk, by count of copies.

**Wrong guess: that fewer crashes would take a shard away.** Data is lost no more often, but a shard waits three times as often, as one follower cannot vouch for a term. No quorum avoids that: if three can commit without a seat, that seat alone proves nothing.

| Shards that wait, if each peer is gone with this chance (calculated) | 5% | a third |
| --- | --- | --- |
| Three of three: all gone | 0.013% | 3.7% |
| Three of four: the owner and two followers gone | 0.036% | 8.6% |

A cut of one zone stops no shard, as a zone has at most two of its seats. With real peers, killing 4 of 9 left 12 of 64 shards waiting.

**A frozen owner is replaced a little later.** Other shards' owners used to sideline it as a follower after 0.5 s, which moved its own shards too. Now only membership moves them.
With two of `main-job`'s 32 peers paused in the simulator, the longest stall went from 0.8 s to 0.9 and 1.05 s.

## What it gains

**These are simulated.** The 4 ms that was reckoned for the p99 on busy machines has not been measured alone. `Experiments` in the replication module's tests, 8 peers; a commit's wait in ms:

| | three of three: median, p99 | three of four |
| --- | --- | --- |
| Healthy | 1.3, 3.9 | 1.1, 1.6 |
| One disk takes up to 20 ms | 1.4, 33 | 1.2, 3.5 |
| One disk takes up to 200 ms | 1.3, 294, and 56 shards are copied | 1.2, 3.5, and none is |
| A peer paused for 10 s, where membership takes 2.5 s to suspect it | 1.3, 4.3; longest 463 | 1.1, **86**; longest 2,515 |

In `allot sim` of `main-job` with two peers killed, the p99 start wait went from 3.6 to 1.7 ms.

On 4,000 real peers, the p99 in the minute after 5% were killed was 4.8 s, against 7.7 s for 0.4.0 and a target of 0.5. That build had others' changes too, and still loaded a shard again for each new follower.
Eighteen views in 3.5 s took the machines to 80 to 98% of their CPU, and every shard watched stalled, so the fourth disk's part cannot be told.
