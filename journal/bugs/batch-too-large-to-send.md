# A batch that could not be sent closed its shard for good (disks-6)

**Found by** a model tester of storage, on five real peers.

**How it showed.** A worker that ran 150 at-most-once tasks with 250 KB of input each was killed. Their shard never served again, not even after every peer had restarted. 300 such tasks that failed at the same moment did the same.

**Cause.** A task that does not succeed keeps its request in its result, and a batch also carries each row that it overwrites. The owner finished all the tasks in one batch of 72 MB and wrote it to its own disk. The network dropped every message over 64 MiB. That disk was the most advanced in each later term, and no other could be brought up to it.

**Fix.**

- Outcomes, reclaims and cancels go through `ShardBatch.whenThereIsRoom`. Once 12 MiB are on their way, they wait in order for commits.
- Nothing bounds a shard's claims, so a journal record over 2 MiB is stored as a snapshot whose claims go ahead in pages of 500 (`ClaimPages`).
- `OwnedLog.append` writes no batch over 256 MiB. It quarantines the shard, which opens again without it. No known path gets that far.
- A message may have 1 GiB, so a folder that is stuck already opens with all that it holds. The receiver copies a frame once, as it arrives.

| Option | Why not |
| --- | --- |
| Only flush between tasks | Each batch is small, but their sum is not. A link drops messages once 64 MiB wait, and a repair is atomic only up to 48 MiB. |
| Undo the large batch when the store opens | It was never committed, but its undo record does not say how large it was. A wrong guess would undo a committed batch. |
| Send patches in pieces | The undo record is one row, so both ends hold it whole anyway. |

**Cost.** A storm of large results takes one commit for every 12 MiB, and new tasks for that shard wait meanwhile. A snapshot's pages are still all sent in one turn.

**Tests.** `LargeBatchStoriesTest` had 72 MB on its way in each of its three stories. At first it measured single batches, and two stories passed on the old code, as their work was spread over turns. `JournalTest`, `OversizedBatchTest` and `TlsNetworkTest.aMessageLargerThanALinksQueueArrives` cover the rest. Each failed with its part of the fix undone: the journal wrote a batch of 15.6 MB, the oversized batch was taken with no new term, and the message never came.

The swarm now drops messages over 20 MiB, and one seed in twenty kills a peer under 64 large tasks. The limit could go no lower without scaling the peer's own bounds too. With the bound on a batch taken out, 6 of 300 seeds leave a shard closed for good. Carried over to 0.5.0 and done in every seed, it fails 18 of 60. The simulated network still has no bandwidth, and so no limit on what waits on a link.

**The planted bug escaped once level 6 was gone.** The swarm's large tasks all had the same input, which level 7 stores once, so probably only its pools of level 6 had still made a large batch. Each now has an input of its own, and the swarm catches the bug again.
