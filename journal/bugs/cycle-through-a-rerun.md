# A cycle through a job under rerun is accepted (recheck-late-2)

**Open.** It came with the mend for recheck-jobs-3, in which a follower started too early. No fix was tried.

**Found by.** A model tester of the latest mends, on real peers.

**How it shows.** `compile` fails and is rerun. While the rerun runs, send `link` after `compile`, and then add a task to `compile` after `link`. That is accepted, and both jobs wait until one is cancelled.

**Cause.** A gate also waits for the jobs that its reruns mend (`AfterWatch.judgeMended`). The search for cycles in `AfterResolver` follows only the awaited jobs, where `compile.rerun-1` has replaced `compile`.

**Idea.** Have the search follow the mended jobs too.

**Test.** `JobGapsStoriesTest.aCycleThroughAJobUnderRerunIsRefused`.
