# An identical task fills another's gap (N13, open)

**Found by.** The [trial of the job records](../trying-job-records.md).

**How it shows.** A task with no key is refused. Another request brings an identical one, and the job succeeds a task short. The first sender was told of its refusal.

**Cause.** Such a task may be resent without a key, and that resend has the same bytes as a new task. A `job_size` is likewise only a count.

**Why it is open.** No rule of the pool can tell the two apart. Filling gaps only by key would leave open for ever each job whose sender resends as the released manual says. We did not build that. Tasks with keys of their own, or a part that stays open until all are stored, are safe.

**Test.** `LateOpeningStoriesTest.anIdenticalTaskDoesNotFillAnothersGap`, which is expected to fail.
