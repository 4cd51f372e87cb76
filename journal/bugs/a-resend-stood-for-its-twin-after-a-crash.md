# After a crash, a resend stood for its twin in conflict

The fix for [slow resends](resending-refused-tasks-stalled-the-home.md) caused it, so no release had it. A model tester of that fix suspected it from reading, and a story showed it.

**How it showed.** A job lacked 60,000 refused tasks, and an identical one that was in conflict. Ten of the refused came again, and the job's home crashed while it settled them. The job then lacked eleven fewer.

**Cause.** A task that no gap lists stands for an identical one in conflict. Only the old owner knew which keys it had struck early, so the new one took them for unlisted.

**Fix.** A request that has such a twin is settled in one step.

**Cost.** That step reads every gap that has one of its keys.

0.9.0 had [the same mistake elsewhere](a-found-task-stood-for-its-twin.md).

**Test.** `MissingTasksStoriesTest.aResendWhoseHomeMovesDoesNotStandForItsTwinInConflict`, which failed before.
