# A crash in the grace period of a time limit ran the whole task again (a lead of the ranks of 0.9.0)

**Found by.** A model tester of the workers.

**How it showed.** It was found by reading, and a story demanded it.

**Cause.** A run that was told to end was not saved, lest its heir take that end for a success.

**Fix.** From level 8 the saved progress says that the run was stopped at its limit. Its heir sends no second SIGTERM, gives it the grace period anew, and reports the limit whatever it exits with.

**Test.** `KeptRunsStoriesTest.aCrashInTheGracePeriodOfItsTimeLimitNeitherRepeatsNorPardonsIt` replaces that story.
