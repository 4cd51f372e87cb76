# An earlier attempt could write into a Slurm job's output (N6)

**Found by.** The developers, by reading.

**How it showed.** A job on a peer that is cut off keeps its output open, while its next attempt empties and uses the same file.

**Cause.** Bash opens these files on the peer, so the pool's own fence did not apply.

**Fix.** `open.sh` moves the file to a hidden name for each earlier attempt, following a link. An attempt that finds its own hidden name has been overtaken, and fails before it empties anything. It also opens files under an exported `noclobber`.

**Test.** `test_choices.py`, `test_an_earlier_attempt_cannot_write_into_the_output`. A held descriptor stands for the old attempt. The late start has no test.

**An attempt that was over ten behind.** Under `allot submit --stdout`, an attempt marked only the ten before it as overtaken, to keep its list of system calls short. That list has room for thousands, so it now marks them all. Our first try left two descriptors open for each mark, which failed the 2,000th attempt under a limit of 1,024. `StaleAttemptTest.itLeavesTheFileOfAMuchLaterAttempt` was an expected failure.

**Still open.** A file that elements share is not moved, as the others would lose their later lines, and neither is one that is appended to or that cannot be moved. The like cases of `allot submit --stdout`, and a link there, are unchanged.

No machine can close another's descriptor, so moving the file is the only fence against an attempt that already runs. A file that is shared or appended to must keep its place. So those cases have no whole fix, and `StaleAttemptTest.itAppendsNothing` stays an expected failure.
