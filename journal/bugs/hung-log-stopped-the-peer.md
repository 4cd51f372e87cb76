# A peer whose log hung suspended nothing (pool-3)

**Found by.** A model tester of the core.

**How it showed.** The peer's log was a file on its data disk, as under `allot up`, and that disk was frozen. The peer never suspended its task, which went on writing beside its next attempt for as long as the disk hung.

**Cause.** Each thread wrote its own lines. The hang itself leads to a line, so the protocol's loop stuck just before it would have acted. The earlier mends for hung disks were tried with the log elsewhere.

**Fix.** `LogWriter` writes on a thread of its own. Beyond 10,000 waiting lines it drops new ones, and later says how many. A peer that exits waits up to 2 s for its log.

**Cost.** A peer that is killed can lose the lines of its last moment.

**Test.** `LogWriterTest` holds the writer to that. Only the find's script shows that the peer uses it, as that takes a frozen file system.
