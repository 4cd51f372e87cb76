# The grace period cut off the storing of files (files-8)

**Found by.** A model tester of files.

**How it showed.** A task saved a checkpoint at its time limit, and exited at once. Storing it took over 10 s, so it was dropped, and the result did not say so.

**Cause.** The kill at the end of the grace also ended the storing.

**Fix.** A run whose processes have ended is not killed for its grace. After a cancel it has 25 s more, as its owner gives up after 30. A result names files that were not stored, whatever stopped the run.

**Cost.** A cancel can take 25 s longer.

**Test.** `TaskRunTest.aRunThatEndedWithinItsGraceGoesOnStoringItsFiles`.
