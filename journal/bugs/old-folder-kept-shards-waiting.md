# A folder from before it was emptied kept its shards waiting (N50)

**Found by** the fault swarm.

**How it showed.** A peer's folder was emptied, and later its old copy was put back while the pool was down. Its shards waited for the disk that had come in between, until `allot forget`.

**Cause.** Only an empty folder stood for its node's last disk, as a used one may have been moved there while that disk is only late.

**Fix.** A moved folder is among the view's members or its gone. One that was replaced is in neither list, so the proposer admits it as it would an empty one. An earlier entry held that this needs a list of each node's disks, and it does not. No quorum changes: the disk in between counts as one of the two that a shard may lose.

**Test.** `ReplacedDiskStoriesTest.aShardOpensThoughOnePeerIsRestoredFromBeforeItsFolderWasEmptied` was expected to fail. On four real peers, 0.7.0 waited, and this code served all 20 tasks.
