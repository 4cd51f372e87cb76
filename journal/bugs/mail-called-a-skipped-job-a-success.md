# The mail of a skipped job said that it had succeeded (client-13 of 0.9.0)

A model tester of clients found it. `sacct` showed the same job as CANCELLED.

**Cause.** A job whose tasks were all skipped counts as a success for its followers, and the notice had only that state.

**Fix.** Such a notice carries a reason, in the field for a failure, so no format changes. Its word is `skipped`, and its `SLURM_JOB_STATE` is CANCELLED.

**Test.** `test_the_notice_of_a_skipped_job_says_so` in `test_changes.py`.
