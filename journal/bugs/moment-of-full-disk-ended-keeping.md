# A moment of full disk ended a task's output, and its keeping (steward-6 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** After 4 s of a full disk, the task's later output was not kept, and a crash lost the task.

**Cause.** One failed write set a flag that nothing cleared, and that flag barred the run from recovery.

**Fix.** The log writes on when the disk works again, and its file records the [gap](../gaps-in-output.md). The bar is deleted. The log now gives the true cause for each run that cannot be recovered.

**Test.** `KeptOutputTest.theLogGoesOnOnceTheDiskWorksAgain`, with up to two crashes while the disk fails.

**Cost and limits.** What is printed while the disk is full is still lost, but for its last 4 KiB. Such a stream has no digest.
