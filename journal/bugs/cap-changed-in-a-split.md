# A cap that was changed in a split was passed, or stopped its lane (core-4, core-5)

**Found by.** A model tester of the core, on real peers.

**How it showed.** A lane with `cap: 6` and `suspend: false` ran six tasks, all of one shard. With that shard's replicas split off, the cap was lowered to 5, and then 11 ran at once (core-4).
With the shard `lane id % shards` split off, which held none of the lane's tasks, a higher cap stopped the lane, and `why` did not name the shard (core-5).

**Cause.** A change voided the old permits everywhere, and one fixed shard minted all the new ones, whether or not it was in reach.

**Fix.** A cap is now always 735,134,400 permits, and a change only sets the price of a slot, as for a sure share. So nothing is minted or voided, and shards together never run more than the highest cap that any of them believes in. When a lane first gets a cap, the proposer names one of the lane's own shards that is in reach to mint (`CapMint`). `why` names a capped lane's silent shards. Stored permits of 0.5.0 stay valid as small change, since the mint's counter only rises to the new total.

The first idea was to mint or retire the difference. That fails if the shard that owes a lowering goes away and the cap is then raised again. A power of two for the total would leave odd permits to pass around under most caps, and a larger one would overflow the counters within months.

**Cost.** A cap above 27,000 may be rounded down, by 0.013% at 100,000. A shard that is out of reach keeps the part of the cap that it held, which can be all of it, and changing the cap no longer frees that part. No fix is safe there, as its tasks may still run. Removing the cap and setting it again does free it.

**A lead with it.** After a forced recovery a capped lane waits for all its shards, but only owners that had seen the recovery knew that. One that restarted let 3 run under a cap of 2. Now a shard waits until it has stored that all shards were seen since (`wholeEra`).

**Tests.** `CapsInASplitStoriesTest`, and `ForcedShardStoriesTest.aCapCountsTheTasksOfAShardThatIsYetToBeForced`.

## A change of shape minted the cap again (ledger-1)

**Found by** a model tester of the core. A lane with `cap: 6` was given a child while one shard was split off, and 12 commands ran. Taking children away did the same.

**Cause.** A leaf that becomes a group is a lane with a new id, and permits were named by the id. So it got a whole new set.

**Fix.** Permits go with the path. `CapMint` keeps the id that they were minted for, and the lane that is closed gets new ones. Waiting for every shard, as after a forced recovery, would have stopped the lane even when the lost shard held none of its permits.

**Tests.** `CapsInASplitStoriesTest.aLaneThatGetsChildrenAndGivesThemUpKeepsItsPermits`. Its neighbour checks that the cap is still reached through six changes.

## `why` hid the shard that held a sure share (ledger-2)

The same tester split off a lane's first shard, and its `--no-suspend` tasks waited "until one of them ends", though none ran. All of their permits begin at that shard. `why` now names it (`whyNamesTheShardThatHoldsTheSureShare`). The wait itself stays. Permits go wherever tasks are, so any shard may hold them all, and its tasks may still run. Minting a part at each shard would help only a lane that has never run such a task. `aTaskThatCannotBeSuspendedRunsThoughItsLanesFirstShardIsAway` is the expected failure, and passes without the split.
