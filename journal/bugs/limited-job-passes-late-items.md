# A limited job passes items that are stored a minute late

**Found** by a tester, a model, in simulation. One shard takes no tasks for 90 s while `--array 1-30%1` is sent. After 60 s the other shards' items run, and the missing ones run once their sender gets through. The job succeeds, out of order.

**Cause.** Shards remember in memory, for 60 s, which requests are incomplete. A resend is a new request, so nothing says that it completes the first. For the same reason a job starts up to 60 s late if its sender had to repeat a part.

**Mended since.** See [limited jobs in order](../limited-jobs-in-order.md), and `ItemOrderStoriesTest.noItemPassesOneThatIsSentAgainMinutesLater`.

A rerun has a like limit, with no test. It sorts ten pages of results at a time, so one of over 10,000 tasks runs its newest 10,000 first.
