# A retry waited ten minutes beside an idle peer

**Found by** a model, in `FailingPeers.avoids`. A story then showed it.

**How it showed.** A job's long tasks filled all peers but one, on which a task had failed once. Its retry did not start.

**Cause.** A peer was avoided until 25 further results had come, or for ten minutes, and long tasks give no results.

**Fix.** After a single failure, a peer gets one more task after 30 s. If it has failed the job for other shards too, it gives that task back. A shorter time for all would feed a broken peer task after task.

**Cost.** A broken peer that has failed just one task of a job may fail a second sooner, and that may use up a task's last retry.

**After two failures** a mended peer got one task every ten minutes, and `allot why` said that its slots were with tasks that cannot be slowed. The wait is now 2 minutes after two failures, 8 after three, and then 10. A try that has not failed within 30 s is followed by another. `why` says that a peer is avoided. The cost is that a broken peer gets two tries sooner, and one that fails tasks only slowly may fill its slots at each trial. The tests are `norBesideAMendedPeerThatFailedTwoTasks` and `aWaitBesideAnAvoidedPeerIsNotBlamedOnOtherTasks`.

**Tests.** `FailingPeerStoriesTest.aRetryDoesNotWaitLongBesideThePeerThatFailedItOnce`. `retriesOutwaitLongTasksIfOnlyABrokenPeerHasRoom` guards the other side.

On three real peers, both retries ran 142 s after the peer was mended. A second chance that fails counts as three failures, so that wait is 8 minutes.
