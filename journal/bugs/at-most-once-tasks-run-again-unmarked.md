# At-most-once tasks ran again where no shard knew that it went back (admin-7)

**Found by** a model tester of the operator's tools: the first case on real peers, and the second by reading.

| How it showed | Cause |
| --- | --- |
| A shard was forced at level 5, and its waiting at-most-once tasks ran after the next change of owner. | The shard noted the force in a row that has no place for it until level 6. |
| Copies of folders were put back and refounded, and such tasks ran. | That began no era, so the shards took it for a restart. |

**Fix.** The configuration of level 5 already lists restored shards. The view that forces a shard now lists it there, under the pool's id, and the first view after a refound lists them all. The shard's own note is gone. An earlier entry here had weighed three ways, found none, and missed this one. A refounded folder's view file keeps the earlier pool's id until a view admits it, so a restart in between forgets nothing.

My first version replaced the shard's last entry. Reading `ShardLoader` showed that a shard which had not served since its restore would then delete its rows, so that entry stays.

**Tests.** Five stories in `ForgottenChangesStoriesTest`, of which two were expected to fail. On three real peers, copies were refounded twice, at level 6 and from a pool of 0.7.0. The task ended as `lost` each time, and a new one ran. I did not force a shard at level 5 on real peers.

A model tester then showed that the new era wiped out the random step by which a restart keeps ids apart, so two refounds of the same copies gave one id twice (recheck-back-4). The step is now kept, and `twoRefoundsOfTheSameCopiesGiveNoIdTwice` shows it.

**Cost.** A refound ends all waiting at-most-once tasks as `lost`, and has the jobs checked as after a recovery.

**What stays.** At level 5 a copy cannot tell another peer that it was refounded. So if copies are missing, and `allot recover` is run against an empty folder in place of a copy, no shard is told. The manual says which peer to ask.
