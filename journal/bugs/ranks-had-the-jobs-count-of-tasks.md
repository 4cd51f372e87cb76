# A step's ranks had the job's `SLURM_TASKS_PER_NODE` (caller-21 of 0.9.0)

A model tester of clients found it. Four ranks in a job of one task each took themselves for the only one, and did 12 rows 42 times.

**Cause.** A step set only `SLURM_STEP_TASKS_PER_NODE`.

**Fix.** It sets both, and `SLURM_NODELIST`, unless it has `--preserve-env`.

**What failed.** The first fix left the job's list of machines, which MPICH pairs with the counts, so `mpirun` in a step started a wrong number of ranks. A model tester of the fixes found that (carry-3).

**Test.** `test_a_rank_has_its_own_steps_count_of_tasks` in `test_meanings.py`, and `test_a_ranks_list_of_machines_is_as_long_as_its_counts_of_tasks` in `test_machines.py`.
