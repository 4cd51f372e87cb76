# A second refound made two pools of one (seats-3)

**Found by.** A model tester of membership, on real peers.

**How it showed.** A pool of three was put back from copies, grew to five, and was put back again. Every command succeeded, and no peer became ready.

**Cause.** The new pool id was a hash of the name and of the first pool that the folder had been in. Folders that had joined later began from another.

**Fix.** A refound keeps the upper half of the id, and hashes that with the name into the lower half. Every folder of a pool has the same upper half. Hashing the whole present id would have been simpler, but a mistyped name could then never be corrected.

The same review showed that a name which the pool already had changed nothing and succeeded, so the copies stayed in the live pool. `allot folder refound` now refuses it for a folder that has run since.

**A bug of the fix (recheck-stops-7).** A model tester refounded a half-rolled pool with each machine's own release, and got two pools. For a folder of level 5, the printed command now has `--one-release`, which the earlier release refuses, and a name without it is refused here (`FolderCommandTest`).

**Cost.** All copies must be refounded by one release. Two names give one id with a chance of one in four billion.

**Test.** `CopiedFolderStoriesTest.aRefoundedPoolThatHasGrownIsRefoundedAsOne`.
