# A worker owed output to a store that did not exist (vault-3)

**Found by.** A model tester of the fixes to backups and the file store.

**How it showed.** In a pool without a file store, a worker that had joined by token recovered ended tasks with long output. From then on it never left for a restart or a drain.

**Cause.** An earlier fix has a worker without a view assume that there is a store, so that it loses nothing. The copies that it then owed were never settled, and their notes outlived restarts.

**Fix.** Once the view says that there is no store, `WorkerFiles` settles those copies as gone. The output stays on the worker.

**Test.** `WorkerFilesTest.outputThatEndedBeforeTheFirstViewHoldsNoExitInAPoolWithoutAStore`, which failed with the fix undone. The tester's script held.
