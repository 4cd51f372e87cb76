# A step's ranks had the job's `SLURM_TASKS_PER_NODE` (caller-21 of 0.9.0)

A model tester of clients found it. Four ranks in a job of one task each took themselves for the only one, and did 12 rows 42 times.

**Cause.** A step set only `SLURM_STEP_TASKS_PER_NODE`.

**Fix.** It sets both, unless it has `--preserve-env`.

**Test.** `test_a_rank_has_its_own_steps_count_of_tasks` in `test_meanings.py`.
