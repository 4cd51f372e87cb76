# A resent task never joined its job in other lanes (users-5)

**Found by.** A model tester of the clients.

**How it showed.** One `submit` sent a job to two lanes, of which one was full. The refused task was sent again, as the manual says. A follower in its lane did not wait for the other lane, and the job stayed `incomplete` for ever.

**Cause.** The clients set `job_lanes` from the tasks of one call, and the second call had only one lane.

**Fix.** Each client remembers the lanes of a job to which it could not add every task, until its next call for that lane and job (`Shortfalls`).

**Second fix.** A resend through another client still had to give `job_lanes`. We had held that the refusing lane has no counts in which to note anything. It now gets counts of no tasks (`JobRows.holdPlace`), with the job's lanes and the refused tasks. Any task that comes later joins them, and only the refused ones make the job whole. They are listed nowhere, and go when the rest of the job has expired.

**Cost.** Until then, an unrelated job of that name in the refusing lane is taken for part of the short job, and stays `incomplete`. Its first request at each peer takes one more round.

**What is left.** A lane whose shards are all out of reach, or nearly out of disk, notes nothing, and nor does one whose tasks were refused in a request of their own. The clients still remember the lanes for those. `JobGapsStoriesTest.aTaskThatIsResentAloneJoinsItsJobThoughItsLaneWasOutOfReach` is expected to fail. Mending it would have every new job search all other lanes.

**Test.** `JobGapsStoriesTest.aRefusedTaskThatIsResentAloneJoinsItsJobInOtherLanes`, `AllotClientTest.aResentTaskKeepsItsJobsLanes` and `RealPoolTest.test_a_task_that_is_sent_again_joins_its_job_in_other_lanes`.
