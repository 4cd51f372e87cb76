# An identical task fills another's gap (N13, open)

**Found by.** The [trial of the job records](../trying-job-records.md).

**How it shows.** A task with no key is refused. Another request brings an identical one, and the job succeeds a task short. The first sender was told of its refusal.

**Cause.** Such a task may be resent without a key, and that resend has the same bytes as a new task. A `job_size` is likewise only a count.

**Why no fix is possible.** The released manual lets a sender resend a refused task with no key. That history and this one have the same requests, byte for byte, and one must end whole while the other must not.

We tried filling gaps only by key. This bug's test then passed, and four cases of `MissingTasksStoriesTest` failed, as jobs that were resent by the manual stayed open. Tasks with keys of their own, or a part that stays open until all are stored, are safe.

**Test.** `LateOpeningStoriesTest.anIdenticalTaskDoesNotFillAnothersGap`, which is expected to fail.
