# An answered cancel did not stand (core-2, core-6, record-6)

**Found by** model testers of the core and of clients' records.

**How it showed.** A cancel answered `running`, which the manual says stands. The task then ended as `succeeded` if its peer's disk had hung, and its follower ran. It ended as `failed` if it was already in the grace period of its time limit, so a rerun repeated it. With `at_most_once` it ended as `lost` if its peer restarted.

**Cause.** The shard stored the cancel with the claim, but consulted it only for a task that would run again. A final outcome was recorded on the worker's word.

**Fix.** Both places where `Claims` gives a claimed task its result look at the stored cancel. The reason keeps what the worker saw, as in "cancelled while running; it exited with 0 before it was stopped", so the user can tell that the work was done. Mending the worker's order of causes would not have been enough, as its outcome may be on the way before the cancel arrives. [The missing signal](hung-disk-blocked-supervision.md) was a bug of its own.

A cancelled task that had retries left, or that requeued itself, used to end as "cancelled while waiting" with no output. It now keeps its last attempt's output.

**Tests.** `GraceStoriesTest.aCancelStandsThoughTheWorkerGivesAnotherCause` and `aCancelledTaskThatRunsAtMostOnceIsNotLostWithItsPeer`.

**Cost.** A task that finishes just as it is cancelled now counts as cancelled.
