# Tasks on several machines shared a `SLURM_JOB_ID` (day-1 and leans-6 of 0.9.0)

Two model testers found it, one of a day's work and one of outside programs.

**How it showed.** Lightning names a run's folder `version_$SLURM_JOB_ID`. The second of two runs of `allot submit --machines 2` went on from the first one's checkpoint, and succeeded with its weights.

**Cause.** The variable was the id of the task's job, which all elements of an array share, and 0 for a task with no job.

**Fix.** It is a number of 19 digits, from the SHA-256 of the task's id. So it is the same in each attempt, and above the id of any job. An exact packing of the task's id was the first thought, but a shard's queue numbers jump by up to 2^31 at a restart, and shell arithmetic and `torch.manual_seed` stop at 64 bits. Among a million tasks, two share a number with a chance of 6 in 10^8.

Lightning also refused such a task's plain `srun`, as `SLURM_NTASKS_PER_NODE` was not set. The ranks now have it if they divide evenly.

**Cost.** The number names no job, so `squeue -j` does not take it. `ALLOT_JOB_ID` does.

**Test.** `test_each_task_of_allot_submit_has_an_id_of_its_own_in_every_attempt` in `test_machines.py` saw two ids among four tasks on 0.9.0. Both testers' scripts hold with Lightning itself.
