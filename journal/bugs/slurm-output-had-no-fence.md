# An earlier attempt could write into a Slurm job's output (N6)

**Found by.** The developers, by reading.

**How it showed.** A job on a peer that is cut off keeps its output open, while its next attempt empties and uses the same file.

**Cause.** Bash opens these files on the peer, so the pool's own fence did not apply.

**Fix.** `open.sh` moves the file to a hidden name for each earlier attempt, following a link. An attempt that finds its own hidden name has been overtaken, and fails before it empties anything. It also opens files under an exported `noclobber`.

**Test.** `test_choices.py`, `test_an_earlier_attempt_cannot_write_into_the_output`. A held descriptor stands for the old attempt. The late start has no test.

**Still open.** A file that elements share is not moved, as the others would lose their later lines, and neither is one that is appended to or that cannot be moved. The like cases of `allot submit --stdout`, and a link there, are unchanged.
