# `sbatch` failed after it had sent its job (Q72 of 0.9.0)

It was a known issue. With its output closed, `sbatch` exited with 1, and a retry doubled the job.

**Cause.** Every command failed if it could not print its answer.

**Fix.** `sbatch` exits with 0 once the job is stored, and names the id in a warning.

**Test.** `test_sbatch_succeeds_once_its_job_is_sent` in `test_steps.py` was an expected failure.
