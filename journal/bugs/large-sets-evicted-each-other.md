# Three large folders stalled a token worker (keys-6 of 0.9.0)

**Found by.** A model tester of tokens and the file store.

**How it showed.** Three tasks with 70,000 files each fetched 75 files a second, where they began at 4,800.

**Cause.** A stable peer checks each piece against its set, and kept 200,000 digests for that. Beyond those the sets evicted each other, and each piece parsed its whole list.

**Fix.** It keeps 64 bits of each digest in a sorted array, in up to a sixteenth of its heap. That is 8 million digests for each GiB. Making further sets wait was rejected, as a call that waits holds a turn, and one that is refused costs its task an attempt. So the cliff remains, at 80 different sets of the largest size for each GiB, on one stable peer at one time.

**Test.** `FileDeskTest.largeSetsThatAreFetchedTogetherAreEachReadOnce`.
