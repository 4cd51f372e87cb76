# A peer whose disk hung stayed up, and its tasks never ended

Id: disks-2. A model tester of storage found it.

**How it showed.** One file system of five was frozen. After 200 s its peer was `up`, with a 0.3 s command `running` in each slot.

**Cause.** A launch blocks on a thread of its own, and heartbeats never touch the disk.

**Fix.** A peer with tasks rewrites its membership file every 10 s. If a write has neither ended nor failed for 30 s, it asks to be a suspect, and is removed like any other. It does not ask to join while the disk hangs.
On real peers it was removed 49 s after the freeze, and every task ended.

Two simpler ways were rejected. A peer that ends itself would kill every task in the pool when shared storage stalls for a minute; a request needs a quorum of working disks.
And a write that never calls back may only have failed, as on a read-only disk, whose data others may still need to read.

**Cost.** Two syncs every 10 s on a busy peer. A disk that takes over 30 s for one has its tasks suspended, and after 45 s they run again elsewhere.

**Tests.** `DiskStoriesTest.aPeerWhoseDiskHangsGivesUpItsTasksAndStaysOutUntilTheDiskAnswers` and `disksThatAllHangForAWhileCostNoTask`, and `StateFilesTest.aWriteThatHangsShowsAndOneThatFailsDoesNot`.
