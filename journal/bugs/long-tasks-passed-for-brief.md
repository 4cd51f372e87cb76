# Long tasks passed for brief ones (steps-2 and steps-3, after 0.9.0)

**Found by** a model tester of the mends, on real peers.

**How it showed.** A lane whose last job was brief sent tasks of ten minutes. Under a cap, five of them passed a waiting wide task, though the lane was due one slot. Eight passed a task on several machines. 0.9.0 had the second fault too, with five.

**Cause.** A lane's usual length is that of its last job. [Lending a cap's room](backfill-starved-a-wide-task.md) and [backfilling a gang's peers](a-gathering-gang-held-up-modest-lanes.md) trusted it for any number of tasks.

**Fix.** A sibling uses the cap's room only up to its due. Only lanes within their shares backfill a gang's peers, so more slots idle while it gathers.

**Tests.** `ShortLaneStoriesTest.aSiblingWhoseLastJobWasBriefKeepsToItsDueWhileAWideTaskWaits` and `GangStoriesTest.aBorrowerWhoseLastJobWasBriefDoesNotPassIt`.

**What is left.** Such tasks within a sibling's due can still delay a task that is wider than its own lane's due. A peer that is reserved for a wide task on one machine trusts the usual length as before.
