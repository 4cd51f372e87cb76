# Tasks missed a file system that was mounted later

Id: tasks-17. A model tester of running commands found it.

**How it showed.** On a host with private mounts, tasks that were sent 12 s after a mount succeeded, with their files in the folder beneath it.

**Cause.** A cell follows only the host's shared mounts, and was reused for as long as its lane kept it busy.

**Fix.** Each launch polls `/proc/self/mountinfo`, and a cell from before a change is not used again. A task that is already running still misses a private mount; the peer would have to change the host's propagation to mend that.

**Cost.** One system call for each launch, and new cells after every mount on the host.

**Test.** `HostChangesTest.tasksSeeAFileSystemThatAHostWithPrivateMountsGainsLater`.
