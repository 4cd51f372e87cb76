# Results and keys expired while nobody could read them (history-3, operator-9, history-13)

**Found by** the model testers of clients' records and of the operator's tools.

**How it showed.** With `retention: 40s`, a pool of three lost a peer for 50 s. Afterwards 31 of 40 results were gone, and their keys ran again. Pausing all peers lost every result. So did a jump of eight days in one owner's monotonic clock, for that owner's shards.

**Cause.** Each tick added all the time since the last one to the shard's age, whether or not the shard could commit.

**Fix.** `Ageing` adds at most a second for each tick, and only while the log is writable. That alone is not enough: an idle owner is owed nothing by its replicas, so it stays writable through any split. The age therefore runs at most a twentieth of the retention, or a minute, ahead of the last empty batch that the replicas confirmed. An idle shard also saves its age 20 times in a short retention, where it used to wait ten minutes.

| Option | Why not |
| --- | --- |
| Credit the time only once a confirmation has come | The age would lag, so a result would be stamped too early, and expire early with no fault at all. |
| Confirm on every tick | It would cost every idle shard 24 messages a second. |

**Cost.** An idle shard has one round of confirmations every 30 s, and up to two a second under the shortest retention.

**Tests.** In `ExpiryStoriesTest`: `anOutageAgesNothing`, `aSplitThatLeavesEveryOwnerAloneAgesNothing` and `aPauseAgesNothing`.

Two tests had relied on the bug to make days pass. The stories paused the pool; they now rewrite the age on its stopped disks (`Stage.age`), and assert what they did before. The black box's scenario `expiry` leapt the timers; it now serves a retention of 70 s, with the same margin of a seventh, through a leap of nine days, a crash and a pause.
