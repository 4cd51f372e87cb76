# A retry waited ten minutes beside an idle peer

**Found by** a model, in `FailingPeers.avoids`. A story then showed it.

**How it showed.** A job's long tasks filled all peers but one, on which a task had failed once. Its retry did not start.

**Cause.** A peer was avoided until 25 further results had come, or for ten minutes, and long tasks give no results.

**Fix.** After a single failure, a peer gets one more task after 30 s. If it has failed the job for other shards too, it gives that task back. A shorter time for all would feed a broken peer task after task.

**Cost.** A broken peer that has failed just one task of a job may fail a second sooner, and that may use up a task's last retry. After two failures, the wait is as long as before.

**What stays.** After two failures, a mended peer gets one task every ten minutes until one succeeds. In a story, the second of two long retries still waited after 16 minutes. Meanwhile `allot why` said that the idle slots were with tasks that cannot be slowed. `norBesideAMendedPeerThatFailedTwoTasks` and `aWaitBesideAnAvoidedPeerIsNotBlamedOnOtherTasks` are expected to fail. Neither case was run on real peers.

**Tests.** `FailingPeerStoriesTest.aRetryDoesNotWaitLongBesideThePeerThatFailedItOnce`. `retriesOutwaitLongTasksIfOnlyABrokenPeerHasRoom` guards the other side.
