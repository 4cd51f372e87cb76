# A neighbour's upload drops a cancelled task's files (recheck-files-4, open)

**Found by.** A model tester who tried to break the mends of files.

**How it showed.** Give a peer a heap of 1 GiB, and slow its link to S3 to 3 MB/s. Run two tasks of one lane on it, each with `--collect` and 700 tiny files. Let one also write 180 MB and end. Cancel the other once that upload has begun. Its result has no files. This happened in three runs of three. The files were kept if the uploader had only its large file, and 0.7.0 kept them either way.

**Cause.** By reading, it is [the bound on lists of files](lists-of-files-fill-the-heap.md). Once a list is over 64 KiB, `HeapBudget.Share.growTo` reserves 16 MiB, which is all that a lane may have of such a heap. `PeerFiles.collect` keeps that until its upload ends. The cancelled task spends its 25 s in the queue.

**Fix.** None was tried. The bound stays, as without it one request could end peers. Reserving in smaller steps is the first thing to try.

**Test.** None yet.
