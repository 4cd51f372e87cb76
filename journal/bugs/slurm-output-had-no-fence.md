# An earlier attempt could write into a Slurm job's output (N6)

**Found by.** The developers, by reading.

**How it showed.** A job on a peer that is cut off keeps its output open, while its next attempt empties and uses the same file.

**Cause.** Bash opens these files on the peer, so the pool's own fence did not apply.

**Fix.** `open.sh` moves the file to a hidden name for each earlier attempt, following a link. An attempt that finds its own hidden name has been overtaken, and fails before it empties anything. It also opens files under an exported `noclobber`.

**Test.** `test_choices.py`, `test_an_earlier_attempt_cannot_write_into_the_output`. A held descriptor stands for the old attempt. The late start has no test.

**An attempt that was over ten behind.** Under `allot submit --stdout`, an attempt marked only the ten before it as overtaken, to keep its list of system calls short. That list has room for thousands, so it now marks them all. Our first try left two descriptors open for each mark, which failed the 2,000th attempt under a limit of 1,024. `StaleAttemptTest.itLeavesTheFileOfAMuchLaterAttempt` was an expected failure.

**An attempt that appends.** Under `allot submit --append`, one that began after a later attempt still ran, and wrote. An attempt now leaves an empty hidden mark for each earlier one, which stops that at its start. `StaleAttemptTest.itAppendsNothing` was an expected failure. The cost is one empty file for each retry.

**Still open.** No machine can close another's descriptor, so moving the file is the only fence against an attempt that already runs. A file that is shared or appended to must keep its place, or its other writers would lose their later lines. `StaleAttemptTest.anEarlierAttemptThatRunsAlreadyAppendsNoMore` is expected to fail. Such files of Slurm jobs have no mark either, as the marks' names would repeat for each step.

**Closed by the [lease](../task-lease.md).** An attempt that already runs is frozen before the next can start. `StaleAttemptTest.anEarlierAttemptThatRunsAlreadyAppendsNoMore` is now an ordinary test.
