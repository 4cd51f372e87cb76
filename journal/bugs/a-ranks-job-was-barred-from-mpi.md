# A job that a rank had sent could not run MPI (caller-13 of 0.9.0)

A model tester of clients found it.

**Cause.** A step of several ranks bars MPI by three variables, and `sbatch` passed them on.

**Fix.** `sbatch` leaves them out if they have those very values.

**Test.** `test_a_job_that_a_rank_sends_is_not_barred_from_mpi` in `test_meanings.py`.
