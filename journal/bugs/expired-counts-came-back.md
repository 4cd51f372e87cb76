# An expired job's counts came back (clients-11, reports-8, reports-12, history-15, K25)

**Found by.** Model testers of the clients, of clients' records under faults, and of faults known from other schedulers. K25 was known.

**How it showed.** A name was used again just after its job had expired. Old failures failed the new job, and old successes made up for tasks that
were never sent. A task after a job of which some counts were gone waited for ever.

**Cause.** Expired counts are only hidden until the sweep reaches them, and a job that was waited for keeps them far longer. A new task made them
current again. Expired keys are also accepted again, so a resend counted twice.

**Fix.** Before a peer sends a name's first tasks, `JobRenewal` asks the lane's shards, and has the counts deleted if nothing else is left. Failures
go last, and a shard deletes only what the peer saw. If part of the job lives on, each expired task puts one later task in doubt, and a job that is
whole only with those is `unknown`, which cancels its followers with the reason. A job of which only leftover counts remain cannot be waited for.

Telling uses apart by their times when reading would have cost no round, but would rest on clocks. Keeping a job's keys as long as its counts would
grow without bound for a job that never ends.

It costs one more round, with a commit, for the first request of each job at each peer, and again after half the retention. That was not timed. A
sender that outlasts the retention can end as `unknown` though it repeated nothing. Two gaps remain. If all of a name's old counts are on shards that
are out of reach, the tasks are accepted and those counts stay, because refusing would stop every new job while one shard is away. And a resend of an
expired key is not doubted if its lane has since spread the key to a shard with no expired task of that job.

**Test.** `AfterStoriesTest.anExpiredJobsFailureStaysOutOfTheNextUseOfItsName`, `anAwaitedJobsExpiredTasksDoNotMakeUpForMissingOnes` and
`aJobThatMayCountTasksTwiceEndsWhatFollowsIt`.
The first of the gaps is `LostShardStoriesTest.anExpiredJobStaysOutOfTheNextUseOfItsNameThoughItsShardIsAway`, which is expected to fail. The crash
of one owner did not show it.
