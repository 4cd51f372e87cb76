# A job with a failure on each side of an upgrade cannot be mended (recheck-late-1)

**Open.** No fix was tried.

**Found by.** A model tester of the latest mends, on real peers.

**How it shows.** Under 0.5.0 one task of `compile` fails while another runs. Stop the pool and upgrade, and let the other fail too. `job rerun compile --wait` succeeds, but `job wait compile` exits with 1, and a task `--after compile` is cancelled.

**Cause.** `JobProgress.isRerunBy` lets the count of failures do only if their sum of ids is 0. Here the sum covers only the later failure, so it is neither 0 nor the rerun's.

**Idea.** Count the failures that have a sum.

**Test.** `JobGapsStoriesTest.aJobWithAFailureOnEachSideOfAnUpgradeIsMendedByItsRerun`.
