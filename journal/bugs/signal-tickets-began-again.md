# Signals' revisions began again after a crash (core-4 of 0.9.0)

**Found by.** A model tester of the core.

**How it showed.** One signal came twice, and another was answered with 200 and never came.

**Cause.** A recovered run counted its tickets from 0.

**Fix.** Each process that recovers a run begins its tickets at the date in microseconds. A ticket of another process gets 409, which says that its fate is unknown. It is not answered as overtaken, which clients would send again.

**Test.** `KeptRunsStoriesTest.aSignalsRevisionFromBeforeACrashIsNeitherGivenAgainNorTakenForOvertaken`.
