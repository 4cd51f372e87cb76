# No peer started after an upgrade on full disks (kit-6)

**Found by.** A model tester of the operator's tools.

**How it showed.** A pool of 0.5.0 was stopped, its disks filled, and each peer of the new release exited with `No space left on device`. Nothing was lost.

**Cause.** The folder's format number was raised by writing a new file and renaming it.

**Fix.** The file is overwritten in place. Its one line fits in a sector, and a damaged one is written again anyway.

**Test.** `DataFolderTest.theMarkIsRaisedInTheFileThatHoldsIt`.
