# Empty files in a tmpfs killed other tasks, or kept them from starting

Ids: tasks-5 and tasks-6. A model tester of running commands found both.

**How it showed.** After 23 tasks of one lane had each left 100,000 empty files in a tmpfs, every task of another lane was killed. After one such task, `true` with `--memory 32M` failed on three peers with "Device or resource busy".

**Cause.** Names in a tmpfs are kernel memory, and only file data was measured. They stayed charged to the reused cell, and to the limit of all tasks. Cgroup v1 refuses a limit below what it cannot reclaim, which counted as the peer's fault.

**Fix.** The limit of all tasks leaves out their kernel memory. A cell is not used again if it holds over 8 MiB of that, or over a sixteenth of the next task's limit, or refuses that limit. A limit too small even for the launch is the task's own failure.

We did not count these files against their lane, as file data is. Only reclaiming tells them from caches, which would throw away the page cache of every task that walks a large tree. Dirty inodes of a disk survive it too, and would
fail innocent tasks.

**Cost.** A task that leaves large kernel caches is followed by a new cell, which takes a few milliseconds.

**Left.** Only the tmpfs bounds such names, by `nr_inodes`. The default comes to about an eighth of the host's memory.

**Tests.** `LimitsTest.emptyFilesLeftInMemoryHarmNoLaterTask` and `theSmallestLimitsAreNoFaultOfThePeer`.
