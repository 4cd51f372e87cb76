# A job misses its own last lines

Id: leans-8 of 0.9.0. A model tester of what allot assumes of other programs found it. It is mended in part.

**How it showed.** A script looked in its own output file for its solver's last line, and missed it in 0.2 to 2% of its looks. Where the file is appended to, an output that ended with a whole page always came a second late.

**Cause.** A write returns once it is in [the pipe before the file](../output-files-behind-a-pipe.md). After a whole page, the relay also waited for the rest of the write.

**Fix.** Only a full pipe parts a write. So the relay counts the pages that it has taken since the pipe was last empty, and waits only if those could have filled it.

**Still open.** The race itself remains, and cost 19 of 4,800 looks on three busy cores. With a time slice of 0.1 ms for the relay, it cost 8 of 4,800. That is no cure, so it was not kept. With the file itself it cost none, [at a higher price](../output-files-behind-a-pipe.md#the-pipe-against-the-file-itself).

**Tests.** `OutputFilesTest.withAppendAWriteOfAWholePageDoesNotWaitForMore`, which failed before. `aTaskFindsItsOwnLastLineInItsFile` is expected to fail.
