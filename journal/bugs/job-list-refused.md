# `allot job list` fails after 10,000 jobs on a shard (leads-11, K36)

**Found by.** It was known, and a model tester of suspected bugs showed it.

**How it showed.** A lane with one shard ran 10,100 jobs to their end. Its team and the admin then got 413, and the team has no narrower lane to ask
for.

**Cause.** `JobCounts` lists finished jobs too, and `/v1/jobs` has no pages.

**Fix.** None yet, for lack of time. Each shard cannot simply give its newest jobs, as a job's counts are right only with all its shards' parts, and
its state needs its rerun and its other lanes. Pages by name would do: each shard gives its next names after a cursor, and the gateway keeps those up
to the least of their last names. That needs a cursor in `PoolApi.jobs`, the route, both clients and the page.

**Test.** `JobStoriesTest.anUnfinishedJobIsListedAmongVeryManyFinishedOnes`, which is expected to fail.
