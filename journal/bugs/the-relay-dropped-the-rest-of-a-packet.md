# The relay before an output file dropped the rest of a packet

Id: leans-1 of 0.9.0. A model tester of what allot assumes of other programs found it.

**How it showed.** The output of an `sbatch --array` element lacked some kilobytes after the `cat` of coreutils 9.11. The job succeeded.

**Cause.** Where a file is appended to, the pipe is in packet mode, which marks the ends of writes. The relay read 64 KiB, as all that a pipe holds. That `cat` enlarges the pipe, and fills it with bytes that are in no packet. A read could then end inside the next packet, and the kernel discards its rest.

**Fix.** The relay never reads that pipe. It splices one packet at a time through a pipe of one page, and a splice discards nothing. A larger buffer would only have moved the limit, and giving up packets would part long lines of tasks that share a file.

**Test.** `OutputFilesTest.anEnlargedPipeThatMixesPacketsWithOtherBytesLosesNone`, which failed before.
