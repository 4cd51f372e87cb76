# The import missed a rerun, and linked a job that was none (levels-7, repairs-9)

**Found by.** Model testers of upgrades and of the operator's tools.

**How it showed.** A job that its rerun had mended read as failed after the upgrade from 0.6.0. And `job rerun x` added its tasks to an unrelated job named `x.rerun-1`.

**Cause.** The import linked them by name and date. A lane that had at first refused its part of the rerun had left counts with no date, so the rerun seemed older than its job.

**Fix.** Only counts that have tasks give a date. The first try left out only whole shards, and the test still failed, as one shard can have counts of both kinds. A job that repeats no task is not linked, unless the failures are from before 0.6.0, when nothing recorded that.

**Tests.** `aRerunThatOneLaneHadAtFirstRefusedStillMends` and `aJobThatOnlyHasARerunsNameIsNone`, in `OldJobStoriesTest`. Both failed before.
