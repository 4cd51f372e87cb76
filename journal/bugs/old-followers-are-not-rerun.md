# Followers that 0.6.0 cancelled were not rerun (backup-5)

**Found by.** A model tester of backups and upgrades.

**How it showed.** Under 0.6.0, let a job fail, so that its follower is cancelled. Upgrade, and run `job rerun --followers`. In three runs of three it exited with 0, and the follower did not run.

**Cause.** `Downstream` finds followers by the rows of `Successors.note`, and `LaneImport` writes none. A queue that still waits writes its own when it follows again, but a cancelled one does not.

**Fix.** At first the command [only failed](followers-were-left-out-in-silence.md), even for a job with no followers. Now a rerun that meets an old failed job lists the cancelled tasks that its token can see, and `OldFollowers` takes the followers from their reasons. Notes at the import could not be complete, as a shard keeps the waits of only one of a job's ended queues. Nor would they help a pool that 0.7.0 has imported.

**Cost.** Each such call searches results for up to 5 s. If that is not enough, it reruns the followers that it found, and fails as before. That path has no test.

**Tests.** `OldFollowerStoriesTest` and `JobImportStoriesTest.aRerunBringsAlongTheFollowersThatTheOldReleaseCancelled`. In the find's script, both followers now run.
