# The audit log listed calls that changed nothing (record-5, backup-8)

**Found by.** Model testers of the record and of backups.

**How it showed.** Three cancels of one task, or three holds, left three entries. One `job rerun --followers` left two, and a second token that reran nothing was named as well.

**Cause.** An entry was written for each call that found its subject, and each call has a stamp of its own.

**Fix.** Each kind compares first. A shard logs a cancel only if it has a task that is not being cancelled yet. A rerun looks its keys up, and opens nothing if all are stored. We first meant to log a rerun as it settles, but a peer that died before that would have left tasks with no entry.

A release was the hard one, as the home did not know whether tasks had been sent held. From level 6 an opening says so. At level 5 every release is still logged.

**Cost.** A repeated rerun looks up its keys. Two tokens that send the same rerun at the same moment may both be named.

**Test.** `LateJobChangeStoriesTest.aResendWhoseFirstTryWasCarriedOutSucceedsAndIsLoggedOnce`, and the story after it.

**A repeated release.** A later model tester saw one logged twice, and left no script. One way to that is a resend of held tasks between the two, whose opening made the record think that new tasks were held. The record now takes that back when the request settles with nothing stored. `soIsAReleaseThatIsRepeatedAfterItsHeldTasksWereResent` failed before. I cannot say that this was the tester's case, and did not run it on real peers.
