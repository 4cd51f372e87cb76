# An identical task fills another's gap (N13, open in part)

**Found by.** The [trial of the job records](../trying-job-records.md).

**How it shows.** A task with no key is refused. Another request brings an identical one, and the job succeeds a task short. The first sender was told of its refusal.

**Cause.** Such a task may be resent without a key, and that resend has the same bytes as a new task. A `job_size` is likewise only a count.

**What was mended.** Our own clients had it too, and worse. They draw a new key after each refusal, so every retry looked like the resend of every sender's identical tasks. On three real peers of 0.7.0, two Python programs each sent 20 identical tasks to a full lane. One was killed while it retried, and the job succeeded with 25.

Once a job has taken a task of the request, the clients now draw keys that name the first (`auto-X-again-N`). Such a task fills only its own gap, and is listed anew if it is refused. So the count is exact again after each sender's next retry. Keeping the first key would not do: it ties a task to one shard, and the home could not tell a retry from a new task whose refusal must leave no trace. There is no new format or request.

**What stays.** A sender's first try still fills an earlier sender's gap. That is wrong if the earlier one never retries, or if the job ends before it does.

**Why no fix is possible for that.** The released manual lets a sender resend a refused task with no key. That history and this one have the same requests, byte for byte, and one must end whole while the other must not.

We tried filling gaps only by key. This bug's test then passed, and four cases of `MissingTasksStoriesTest` failed, as jobs that were resent by the manual stayed open. Tasks with keys of their own, or a part that stays open until all are stored, are safe.

**Tests.** `LateOpeningStoriesTest.twoSendersWhoRetryIdenticalTasksEachKeepTheirGap`, `test_resending.py`, and `LateOpeningStoriesTest.anIdenticalTaskDoesNotFillAnothersGap`, which is expected to fail.

**What the mend broke.** A model tester found that the clients took a retry's key for a user's own, so a resend under it left its part open (recheck-links-1, `theKeyOfARetryIsMadeUpToo`). A retry also took away the right to drop what a `job_size` does not need (recheck-links-4, `aRetryLeavesTheRightToDropWhatASizeDoesNotNeed`). Both are mended.

**Run later on the code before the mend (91a3c143).** Python's `test_the_new_key_of_a_task_that_its_job_lacks_names_the_first` fails there.

**Since level 7,** what stayed open here is ended or refused by [sealing jobs](../sealing-jobs.md).
