# A restart failed the finished tasks that waited for the file store (phase-3, in the fixes of 0.9.0)

**Found by.** A model that tested these fixes, before any release.

**How it showed.** Eight of eight tasks ended with 126 and an `InterruptedException`, and their files were gone.

**Cause.** The [fix that leaves such a run to the next process](restart-waited-for-the-file-store.md) assumed that a restart is as a crash. But a process that leaves closes its file supply first. The run's thread took that for the task's failure, saved it, and destroyed the cell. The simulated runner has no such thread, and the fix had landed before the tester's script for it had run.

**Fix.** A run that was left stops for good before it saves an ending, or gives up its cell.

**Test.** `KeptRunTest.filesThatWaitForTheStoreAreLeftToTheNextProcess`.
