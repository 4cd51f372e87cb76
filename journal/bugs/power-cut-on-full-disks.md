# After a power cut on full disks, no peer could vote

Id: disks-7. A model tester of storage found it.

**How it showed.** Three peers on full disks lost power just after a change of view. Each then logged `No space left on device` for its membership file.

**Cause.** A state file and its spare take turns, and the last rename is not synced. The cut left the spare under the name `.old`, and the next write made a new, empty one.

**Fix.** A write first finishes that turn. Syncing the rename would not have helped against a kill just before it.

**Test.** `StateFilesTest.theSpareIsFoundAgainAfterACrashInTheLastRename`.
