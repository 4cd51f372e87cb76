# A task that was found stood for its twin in conflict (0.9.0)

A model suspected it while it fixed [a like bug](a-resend-stood-for-its-twin-after-a-crash.md), and a story showed it.

**How it showed.** A job lacked 16 refused tasks, and an identical one that was in conflict. Its 20 tasks were sent again, and the settlement was lost for some seconds. The job then lacked none, though the one in conflict had never run.

**Cause.** A new task stands for an identical one in conflict. Three kinds of task were taken for new:

- One that `GapChecks` had struck from an older gap just before its settlement.
- One in an overdue gap that an older gap listed too.
- One in an overdue gap that the job had long had.

**Fix.** A check leaves the keys of a request under way to its settlement. A task counts only in the oldest gap that lists it, and not again in its settlement. From level 8, shards say which try stored a task, and it counts only if that try was never settled.

**A wrong guess.** Only the first two were suspected. The story still failed once they were mended.

**Cost.** A duplicate's answer has eight more bytes. Until `allot upgrade finish`, the third kind remains.

**Test.** `MissingTasksStoriesTest.norDoesOneThatIsFoundBeforeItsSettlement`. It holds if no settlement is lost.
