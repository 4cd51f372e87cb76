# A job that succeeded was called cancelled in its log (core-5 of 0.9.0)

**Found by.** A model tester of the core.

**How it showed.** The log of a Slurm job with `--open-mode=append` ended with `JOB CANCELLED`.

**Cause.** The refused orphan of an earlier attempt wrote its note to the same file.

**Fix.** A run whose claim is not its worker's is killed with no note.

**Test.** `TaskRunTest.anOrphanIsKilledWithNoNoteInItsLog`.
