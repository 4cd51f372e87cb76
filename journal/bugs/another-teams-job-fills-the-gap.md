# Another team's job of the same name makes a half-sent job succeed (recheck-late-3)

**Open.** It came with the mend for recheck-jobs-2, in which a group waited for ever for a part outside it. No fix was tried.

**Found by.** A model tester of the latest mends, on real peers.

**How it shows.** Send the `eng/x` part of `nightly` with `job_lanes: 2`, and never the other. Another team sends its own `nightly` to `ops/x` and `ops/y`. The first job turns to `succeeded`, `job wait` exits with 0, and its team learns that the other job exists.

**Cause.** `JobCalls.seekPartsOutside` counts any part of that name that spans lanes, anywhere in the pool. `JobSums.jobs` even lets three parts pass for a job of two.

**Idea.** Let a part say which job it belongs to, by a hash of the job's lanes or its sender.

**Test.** `JobGapsStoriesTest.anotherTeamsJobOfTheSameNameDoesNotCompleteAHalfSentOne`.
