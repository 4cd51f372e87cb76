# A step's ranks lost `errexit` and `nounset`

**Found by.** A model tester of the clients, as a lead.

**How it showed.** A job exported `SHELLOPTS`, to make all its scripts strict. One that it ran by `srun` went on after a failed command, and succeeded.

**Cause.** The step's own shell turns those options off, which changes the exported variable too.

**Fix.** Each rank turns them on again just before it starts its program.

**Test.** `test_steps.py`, `test_a_rank_is_as_strict_as_its_job_asked`.
