# A whole job of 0.6.0 stays incomplete (levels-3, open)

**Found by.** A model tester of upgrades.

**How it showed.** Send five tasks of a job to 0.6.0 over HTTP, with no keys. Stop the peers at once, and upgrade them. All five succeed, but the job is `incomplete` and its follower waits. That happened in four runs of four.

**Cause.** 0.6.0 noted each request's tasks as expected, and struck them off at a later read. `LaneImport` makes a gap of the notes that are left. `GapChecks.check` can find only tasks with keys, so nothing fills it.

**Fix.** None was tried.

**Test.** `OldJobStoriesTest.aJobWhoseKeylessTasksCameJustBeforeTheStopSucceeds` is expected to fail.
