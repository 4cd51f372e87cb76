# `submit` ran out of memory for many large folders (caller-22 of 0.9.0)

**Found by.** A model tester of clients saw it once. Two more runs were stopped before they had ended.

**How it showed.** `submit --array 1-8 --send 'shard{}'`, with 90,000 files in each folder, died of `OutOfMemoryError`.

**Cause.** `Uploads.store` packed the paths in parallel, and each `Packer` keeps its whole list several times over, in a heap of 256 MB.

**Fix.** Folders of 5,000 names or more are stored one after another, and the rest side by side as before.

**Cost.** The first 5,000 names of each folder are walked twice.

**Test.** `SmallHeapTest.foldersWithMoreFilesThanTheHeapHoldsAreSent` sends twelve folders of 10,000 files in a heap of 48 MB. It ran out of memory before the fix. The tester's script held once, with eight folders of 90,000 files.
