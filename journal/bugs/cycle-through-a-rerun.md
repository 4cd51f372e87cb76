# A cycle through a job under rerun was accepted (recheck-late-2)

It came with the mend for recheck-jobs-3, in which a follower started too early.

**Found by.** A model tester of the latest mends, on real peers.

**How it showed.** `compile` fails and is rerun. While the rerun runs, send `link` after `compile`, and then add a task to `compile` after `link`. That is accepted, and both jobs wait until one is cancelled.

**Cause.** A gate also waits for the jobs that its reruns mend (`AfterWatch.judgeMended`). The search for cycles in `AfterResolver` followed only the awaited jobs, where `compile.rerun-1` has replaced `compile`.

**Fix.** A job's progress names those mended jobs among the ones that it waits for, so both searches for cycles follow them.

**Test.** `JobGapsStoriesTest.aCycleThroughAJobUnderRerunIsRefused`.
