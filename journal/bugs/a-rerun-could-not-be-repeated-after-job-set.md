# A rerun could not be repeated after `job set` (turns-8)

A model tester of jobs found it in [the mend of caller-5](rerun-forgets-job-set.md). It was never released.

**How it showed.** After `job set --time-limit` on a job whose rerun was under way, `job rerun --followers` got a conflict.

**Cause.** A rerun copies its job's limits into its tasks, so the second try's differed.

**Fix.** `job set` reaches the rerun too. So if the rerun has such limits, and the call gives none of its own, a task in conflict counts as sent.

**Test.** `LostOrderStoriesTest.aRerunCanBeRepeatedAfterItsJobGotALimit`.
