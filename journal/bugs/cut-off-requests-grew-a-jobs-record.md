# Requests that were cut off grew a job's record without end

**Found by** naming a bound for each collection in the formats.

**Cause.** A request whose peer dies stays in its job's record until its tasks come again or the job is closed. Each crash could add 500, and every step on the job copies the record.

**Fix.** A job with 5,000 such requests takes only those that send some of its missing tasks again. Merging them was not built, as a peer that was only paused may still settle its own.

**Test.** `StepSizeStoriesTest.aJobWithVeryManyRequestsThatWereCutOffTakesOnlyTheirResends`.

**A test that passed by padding.** `aNewOwnerChecksAJobsGapsAndCancelsIt` compared 250 gaps with 2,000. Its smaller case filled no page, and reached half the larger only because `GapChecks` read the job's record again for each gap. The record is now read once for a page, and each gap has 40 tasks. The test fails if the page has no limit.
