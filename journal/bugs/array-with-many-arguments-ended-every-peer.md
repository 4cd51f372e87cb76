# An array with many arguments ended every stable peer (brink-3 of 0.9.0)

**Found by** a model tester of limits, on real peers.

**How it showed.** `sbatch --array=1-10000 job.sh FILES`, with 5,000 names, made the peer that took it run out of heap. `sbatch` then tried the next one, until all three were dead.

**Cause.** An element's command begins with its index, so no two had a command in common, and each carried all 200 KB. The gateway made and encoded all 2 GB without waiting for any answer, and its gate counted elements and not bytes.

**Fix.**

- From level 8, tasks also share the end of their commands (`CommonPart.lastWords`), on the wire, in rows and in results.
- At any level, a request has at most 16 MiB on its way, and makes further pieces as answers come (`PieceWindow`). The gate weighs an array by that too.
- An array that would expand beyond 256 MiB is refused at once. That is what this one gets until `allot upgrade finish`.
- A task's size now counts its hosts and needs, which could be 100 KB that no bound saw.

**What failed.** The first mend gave each element a view of the arguments, and all three peers died as before. `TaskRequest` packs a long command into one text, and so copied each view. The stories had passed, as they measure what is stored. `JoinedWords` is now left as it is.

**Options that were not built.** `sbatch` could put the arguments in its script, but other clients would stay as they were. The index could travel in a variable, but then each element has variables of its own, which costs the usual small array more.

**Tests.** `ArrayStoriesTest.manyArgumentsAreStoredOnceAndReachEachElementAndItsRerun` and `anArrayThatExpandsTooFarIsRefusedAtOnce`, and `PieceWindowTest`.

**On real peers, once.** The script holds, and its `sbatch` succeeds. Three peers that 0.9.0 had left dead in this way had stored nothing, and opened well on the new build. They refused the array at level 7, and took it after the finish.

**What is left.** Cancelling that array took 11 s on crowded cores, while another lane's tasks took at most 0.2 s.
