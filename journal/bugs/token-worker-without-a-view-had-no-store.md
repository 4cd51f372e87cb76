# A recovered task failed on a token worker for want of a file store (phase-4 of 0.9.0)

**Found by.** A model that tested the fixes of runs.

**How it showed.** Tasks that had ended before their worker's crash failed with `its peer has no --file-store`.

**Cause.** Such a run goes on in the turn that admits its peer, before other threads can see the view. With no view, the worker took the pool to have no store. It would also have skipped the copy of such a run's output.

**Fix.** Only a view that says so means that there is no store. Otherwise the run waits, and its output is owed.

**Test.** `WorkerFilesTest`.
