# Lower items that came later were passed (turns-12 and turns-13)

A model tester of jobs found both.

**How it showed.** Items 3 to 5, and then 1 and 2, went to a paused lane, and ran as 3 1 2 4 5. Among 4,000 such jobs, up to a third passed an item that lay parked on a shard which had had none of the job.

**Cause.** The issuer read a job's record only for an item above those that it knew of, and never took an unused permit back.

**Fix.** From level 8, a job's home tells the issuer when a request brings an item below an earlier one. The issuer forgets what it knew of the job, and recalls the permits that are not in use.

**Cost.** Each such request costs a letter, also for a job with no limit.

**What is left.** A later task of a higher priority recalls no permit (lines-5), as a job's record knows no priorities. No mend was tried. `soDoesAHigherPriority` is expected to fail.

**Tests.** `alsoBeforeOneThatHasItsTurnAndNoSlot` and `andOnAShardThatHadNoneOfTheirJob` in `LostOrderStoriesTest`.
