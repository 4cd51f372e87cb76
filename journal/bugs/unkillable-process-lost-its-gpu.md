# The GPU of a process that could not die went to the next task (peers-3 of 0.9.0)

**Found by.** A model that tried other schedulers' reported faults.

**How it showed.** A cancelled task waited for a file server that hung. Three later tasks found their GPU in use, and nothing said why.

**Cause.** The janitor gave up after 2 s, and told nobody.

**Fix.** The result is still recorded. The runner remembers such a cell until its processes are gone. Meanwhile its devices and its peak of memory stay taken, and the status names the peer and the task. Setting the whole peer aside was rejected, as one team's file server could then empty the pool.

**Test.** `FileStoriesTest.aGpuStaysTakenWhileAProcessCannotDieAndTheStatusSaysSo`. The runner's side was shown only by the tester's script, which needs FUSE.

**Cost and limits.** The peer's next process does not know of such a cell.
