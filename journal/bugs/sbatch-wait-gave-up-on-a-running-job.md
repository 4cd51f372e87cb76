# `sbatch --wait` failed while its job ran on (fronts-1)

**Found by.** A model tester of the clients.

**How it showed.** After 30 s without the pool, `sbatch --wait` exited with 1, as for a failed job. Snakemake deleted the output and tried again. The first job had made the file anew, so the second took it for finished, and Snakemake succeeded with 20 lines of 70.

**Cause.** The mend of N12 made sending outlast an outage, and left the wait with the usual patience. `srun` had the same mistake, though it tried to cancel its job and said that it could not.

**Fix.** Both await their job through `SlurmCaller.patientClient`, which does not give up. Slurm's callers cannot be told "unknown" by an exit code, as each code may be the job's.

**Cost.** If the pool is gone for good, they wait until they are interrupted.

**Test.** `StandInPoolTest.sbatchWaitsForItsJobThroughAnOutageThatOutlastsItsPatience` fails without the fix. `srun` has no test of its own.
