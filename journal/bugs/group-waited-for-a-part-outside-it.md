# A group waited for ever for a job with a part outside it (recheck-jobs-2)

**Found by** a model tester of the fixes to jobs. The fix that counts a job's missing lanes had caused it.

**How it showed.** A job had succeeded in `eng/x` and in `b`. `job wait` with the token of `eng` said that one lane's tasks were not sent, and never ended.

**Cause.** Only the lanes in the call's scope were asked, and the rest counted as missing.

**Fix.** If a job seems to lack lanes, the lanes outside the scope are asked for that name. Their parts count as sent, and are not shown. Ignoring missing lanes for every group would have let a half-sent job within it pass.

**Cost.** One more round for each such job, to every shard.

**Test.** `JobStoriesTest.aGroupSeesTheEndOfAJobThatHasAPartOutsideIt`.
