# Overlapping resends let a job succeed a task short

Id: heavy-1. The fix for [slow resends](resending-refused-tasks-stalled-the-home.md) caused it, so no release had it. A model tester of that fix found it.

**How it showed.** A job lacked 150,000 tasks. Several senders sent overlapping sets of them at once, and were refused again. The job forgot some, and later succeeded without one. Its follower started.

**Cause.** `EarlyStrikes` takes a request's keys out of other gaps in steps, which is safe while the request's own gap lists them. It kept the keys from its first step. Between two steps, another settlement moved a key from that gap to a new one, and the next step struck it from there.

**Fix.** Each step takes only keys that the request's own gap lists at that moment.

**Cost.** Each such step also reads that gap.

**What missed it.** The stories of jobs and 81 seeds had passed with a step of two tasks. The first story written for this bug passed without the fix too, as a gap is struck early only if a later one follows it.

**Test.** `MissingTasksStoriesTest.aJobStillLacksWhatOverlappingResendsWereAllRefused`, which lost two tasks before.
