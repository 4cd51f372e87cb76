# Each request read all its job's waits

Id: review-3 of 0.9.0. A model reviewer found it.

**How it showed.** A job's 40,000 tasks each followed another job. Its next requests had no answer after 20 s.

**Cause.** The search for a cycle began at the job that had gained a wait, so it read all that job's waits, and then each awaited job.

**Fix.** A new cycle must pass through a new wait, so the search begins there. 5,028 pairs of tasks then got in within 45 s, and another lane waited 0.3 s at most. From level 8, a job's waits and successors are also read in pages, for a search that does reach a large job.

**Cost.** None. The peer that searches still holds all that it has read, and looks for the cycle in one step.

**Tests.** `StepSizeStoriesTest.theSearchForACycleReadsOnlyWhatANewWaitLeadsTo` and `aCycleIsFoundBehindTheLastOfManyWaits`. Both failed before. The pages of successors have no test of their own.
