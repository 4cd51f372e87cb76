# A short remount made a sweep delete needed files (files-5)

**Found by.** A model tester of files.

**How it showed.** A share was away for 3 ms, and 419 of a job's 1,500 files were deleted.

**Cause.** A missing folder read as a missing set, which keeps no piece.

**Fix.** Each call of `FolderStore` opens the folder once, and finds both the mark and the object through that descriptor. Writes do so too, so none lands in an empty mount point. A sweep also stops if a set that it lists seems absent.

**Cost.** Each call opens one more folder.

**What else was tried.** Looking for the mark after a miss was rejected, as the share can return between the two looks.

**Test.** `SweepFaultsTest` unmounts the store during each call of a sweep in turn.
