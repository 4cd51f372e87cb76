# A clean-up started beside a task on a silent peer (N23, open in part)

**Found by** a model's [trial of pipelines](../trying-pipelines.md).

**How it showed.** A job was cancelled while one peer was paused. Its handlers started 4 s before that peer's tasks stopped writing.

**Cause.** After 2 s of silence a task is cancelled without its worker's word, and the job counted as over once every task had a result.

**Fix.** From level 6, the shard marks its tally while such a claim is open. The job is over once the worker has answered or is removed. We had thought that waiting would block clean-up for ever after a machine is lost, but its removal ends the wait.

**Cost.** Handlers can start as much later as a removal takes. They also wait for a process that its peer cannot kill.

**What stays.** A peer that stalls until it is removed cannot be told from a dead one, so no fix is possible there. A damaged job does not wait for silent workers.

**A try.** We [let a cancelled task's claim outlast its worker's removal](../three-tries-on-jobs.patch), and ran that in the simulator. The expected failure passed, but in `aCleanUpWaitsUntilASilentPeerHasAnsweredOrIsRemoved` none of three handlers ran once the peer was removed. The pool gets the same messages from a dead machine as from a paused one, which is none, so every cancel beside a lost machine would block its clean-up for ever. We undid it. A watchdog outside the peer would be a new mechanism, and was not built. It would stall with a machine that is paused whole.

**Tests.** `FollowerTimingStoriesTest.aCleanUpWaitsUntilASilentPeerHasAnsweredOrIsRemoved`. `aCleanUpDoesNotOverlapATaskOfAStalledPeer` is expected to fail. I did not repeat the trial on real peers.

**Closed by the [lease](../task-lease.md),** which ends before the removal. `FollowerTimingStoriesTest.aCleanUpDoesNotOverlapATaskOfAStalledPeer` is now an ordinary test.
