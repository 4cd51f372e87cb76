# A shard waited for a folder that an older backup had replaced (swarm-52232, swarm-57145)

**Open.** The fault swarm found it.

**How it showed.** In both seeds a peer was drained and joined again on an empty folder. Later its disk was rolled back to before that, and the other replicas restarted. Its shard then waited for the disk at that peer's own address. Nothing was lost.

**Cause.** The backup holds a folder with another id, and that is not empty. Only an empty folder [stands for a lost one](new-disk-stood-for-one-that-had-moved.md).

**Why it is not mended.** Any used folder in the lost one's place could be allowed to stand for it. But if two disks were swapped between machines, one would then stand for another that may still come back, which is how disks-1 lost tasks. We tried no other rule. The status gives the remedy, which is to empty the folder.

**Test.** `ReplacedDiskStoriesTest.aShardOpensThoughOnePeerIsRestoredFromBeforeItsFolderWasEmptied` is the expected failure. The swarm no longer rolls a disk back to before it was emptied.
