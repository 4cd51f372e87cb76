# A rerun forgets the limits of `job set` (caller-5 of 0.9.0)

**Open.** A model tester of clients found it.

**How it shows.** After `job set --max-running 1 --time-limit 1h`, a rerun's tasks overlap, and die at the old time limit. Nothing says so.

**Cause.** `Rerunner.again` copies each request as it was first sent. [The design](../changing-a-job.md) meant that, but the manual never said it.

**What a mend needs.** A rerun is safe to repeat because its tasks are the same each time. If they took the job's limits, a `job set` between two tries would make them conflict. So the rerun's record should inherit the job's control as it is made. It was not tried.

**Test.** `UnkeptJobRulesStoriesTest.aRerunKeepsTheLimitsThatWereSetOnItsJob`.
