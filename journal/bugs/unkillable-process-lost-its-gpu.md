# The GPU of a process that could not die went to the next task (peers-3 of 0.9.0)

**Found by.** A model that tried other schedulers' reported faults.

**How it showed.** A cancelled task waited for a file server that hung. Three later tasks found their GPU in use, and nothing said why.

**Cause.** The janitor gave up after 2 s, and told nobody.

**Fix.** The result is still recorded. The runner remembers such a cell until its processes are gone. Meanwhile its devices and its peak of memory stay taken, and the status names the peer and the task. Setting the whole peer aside was rejected, as one team's file server could then empty the pool.

**Test.** `FileStoriesTest.aGpuStaysTakenWhileAProcessCannotDieAndTheStatusSaysSo`. The runner's side was shown only by the tester's script, which needs FUSE.

**After a restart.** The peer's next process knew nothing of such a cell, and the same script with a crash again had three of three later tasks find their GPU in use. A small file now names the cell's cgroups, and the next process keeps the devices taken while those have processes. A crash can itself leave a process that cannot die, so a task with devices gets that file before it starts. `StuckRunsTest` shows it, and the script holds with a crash before the cancel and after it.

**Cost and limits.** A task with devices writes and deletes one file. A peer without cgroups still forgets at a restart.
