# After `recover`, ids were used again and a cap of 2 ran 10 (operator-15, operator-13)

**Found by** a model tester of the operator's tools.

**How it showed.** A shard lost its four disks and was started empty. Its next task got the id of a lost one, so another team read that one's output. A capped lane ran up to nine tasks at once, and did so for good if the lost shard minted its permits.

**Cause.** An empty shard counted its queues from zero. Permits move by cumulative counters, so the others sent it again all that it had ever received, while it had forgotten all that it passed on.

**Fix.** A decree that forces a view or a shard also begins a new era of the lane tree (`CharterAmendment.Recovered`). The era is the high half of the tree's version, and of each lane's `capVersion`.

- Every permit currency is renewed, those of tasks that are never slowed too.
- Each shard closes its queues to new tasks, and numbers the next ones from the era. Closing them matters for a shard that goes on from an old disk.
- Each shard tells the issuers of job limits again what it holds.
- Slot-time cannot be renewed. A receiver answers a transfer with the counter that it has, and a giver that is behind pays the gap at once, so that later gifts count.

The flag `forced` of a replica set would not do, as it is gone once the set is whole, which can be before the shard's first write.

**A wrong turn.** Slot-time is the currency of the root lane, so renewing every lane threw away the ledger itself, and the mint ran once a second. The stories of ids and caps passed all the same. A story about allowance showed it.

**A bug of the fix.** The swarm then ran 4 slots under a cap of 3, while an operator forced 64 shards in turn. New permits count once the shards *in reach* have covered their running tasks, and during a recovery hardly any are. Those that a recovery made now wait for all of the lane's shards.

**Cost.** A capped lane starts nothing until its last stuck shard has been forced. After a recovery, ids are up to ten characters longer, and a job's new tasks take turns with its earlier ones. For the second that the reports take, a job's limit can still be passed. [A restore](restore-reused-task-ids.md) needs another remedy.

**Tests.** `ForcedShardStoriesTest`. Without the renewal its cap of 2 ran 6 to 9 tasks.
