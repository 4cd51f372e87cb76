# Another team's job of the same name makes a half-sent job succeed (recheck-late-3)

**Partly open.** It came with the mend for recheck-jobs-2, in which a group waited for ever for a part outside it.

**Found by.** A model tester of the latest mends, on real peers.

**How it showed.** Send the `eng/x` part of `nightly` with `job_lanes: 2`, and never the other. Another team sends its own `nightly` to `ops/x` and `ops/y`. The first job turns to `succeeded`, `job wait` exits with 0, and its team learns that the other job exists.

**Cause.** `JobCalls.seekPartsOutside` counted any part of that name that spans lanes, anywhere in the pool. `JobSums.jobs` even let three parts pass for a job of two.

**Fix.** Parts outside the scope count only if they make up exactly the lanes that are lacking. Another team's whole job no longer does.

**What is left.** Two half-sent jobs of one name still complete each other. With the admin's token, which has the whole pool in scope, so does a whole job. A job with a part outside a group reads as incomplete to that group if a third team uses its name.

**Idea.** Let a part say which job it belongs to, by a hash of the job's lanes or its sender.

**Test.** `JobGapsStoriesTest.anotherTeamsJobOfTheSameNameDoesNotCompleteAHalfSentOne` shows the fix, and `twoTeamsHalfSentJobsOfOneNameDoNotCompleteEachOther` is expected to fail.
