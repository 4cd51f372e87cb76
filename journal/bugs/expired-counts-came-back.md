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
sender that outlasts the retention can end as `unknown` though it repeated nothing.

**Two gaps were closed later.** If all of a name's old counts are on shards that are out of reach, the tasks are still accepted, because refusing would stop every new job while one shard is away. They now bear the date (`BlindStart`). Readers leave out the older parts if all have expired and had ended a retention before that date, and the next request deletes them. So dates decide only for a job that began in an outage. A follower takes an expired failure for its job's only once all shards have answered. My first version waited for their held answers, which delayed a cancel by the whole hold. While the shard is away, each request of such a job costs one more round. Old counts still join if a new task reaches their shard in the moment of its return.

At first they also joined if their job had spanned lanes, as it may have lived on in another. Readers now ask the other lanes, and put the same test of dates to their parts (`BlindStart.livedOn`). While such counts are there, reading the job takes one more round, and needs all the shards of its group.

A resend of an expired key was not doubted if its lane had since spread the key to another shard. The former shard now says so when it is asked for the key. That can make a job of a spread lane `unknown` in more cases, as the doubt is not counted off there.

**Test.** `AfterStoriesTest.anExpiredJobsFailureStaysOutOfTheNextUseOfItsName`, `anAwaitedJobsExpiredTasksDoNotMakeUpForMissingOnes` and
`aJobThatMayCountTasksTwiceEndsWhatFollowsIt`.
The gaps are shown by `LostShardStoriesTest` and `AfterStoriesTest.anExpiredKeyThatHasMovedToAnotherShardMakesUpForNoMissingTask`.
