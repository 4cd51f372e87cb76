# Millions of stored outputs ended the stable peers (warden-3 of 0.9.0)

**Found by.** A model tester of the operator's tools and the file store.

**How it showed.** With 8 million outputs of one lane in a folder store, each owner of shard 0 in turn died for want of heap.

**Cause.** A lane's output lies in one folder, and `FolderStore` listed a folder as one page.

**Fix.** A page has 1,000 objects, and the folder stays open for the next. Spreading the keys over folders would have left existing stores as they were.

**Test.** `SweepFaultsTest.aLargeFolderIsListedInPages`. The tester's script held, with 8 million objects and the default heap. Its control was not run.
