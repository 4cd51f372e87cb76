# A feed said "caught up" with results unread (history-1, history-6, operator-8, core-1)

**Found by** the model testers of clients' records, of the operator's tools and of the core.

| Find | How it showed | Cause |
| --- | --- | --- |
| history-1 | At an owner that was cut off, `allot results` printed 1 of 11 results and exited with 0. | Committed blocks never change, so an owner answered without asking its replicas. That is true of the blocks, but not of their end. |
| history-6 | A team got a lane, whose results expired unread. The team's cursor got an empty page, and no 410. | The position 0 meant both "from the oldest" and "not asked yet". |
| core-1 | A live follower got 410 for good when its lanes came back to a shard. | Its position there had stood still meanwhile. |
| operator-8 | After a restore, a cursor skipped 57 of 100 new results. | A position was only a block's number, and those repeat. |

**Fix.**

- Before a page says that it is the last, the gateway asks the voters for the latest lanes, and then has each owner confirm itself with an empty batch. A shard that cannot is named in `unreachable_shards`.
- Each block bears a stamp that is drawn when the shard opens, and a position has the stamp of the block before it. On a mismatch a confirmed owner answers 410.
- A position is *idle* while the reader's lanes do not use the shard. The cursor has the date up to which that was so, and the shard that of its last expired block. An idle position fails only if something recorded since has expired.

Cursors that 0.5.0 gave out still work, without these checks for their first page.

| Option | Why not |
| --- | --- |
| Confirm every answer | A follower polls every 10 to 200 ms, and each poll would cost each shard a round. |
| Stamp with the term | Terms repeat after a restore. |
| Go by the lane's counts for an idle position | They expire with its results. |
| Reset the positions that the lanes have left | A gateway with an old view would reset one that is in use, and results would come twice. |

**Cost.** A last page takes one read of the view and one round of each shard more. Cursors are about three times as long. A reader that was away for longer than the retention, while its lanes gained a shard, may get 410 for another team's results.

**Tests.** `CursorStoriesTest` and `RestoreStoriesTest.aCursorFromAfterTheBackupIsRefusedAndAnEarlierOneGoesOn`. Asking the voters has no test: my story of a peer with an old view passed on the old code too, so I dropped it.
