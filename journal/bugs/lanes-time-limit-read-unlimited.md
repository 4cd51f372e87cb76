# A job under its lane's time limit read UNLIMITED (caller-11 of 0.9.0)

A model tester of clients found it. The job was then killed at that limit.

**Cause.** The commands show the limit that `sbatch` noted in a tag, and it noted only `--time`.

**Fix.** With no `--time`, it notes the lane's limit, in whole minutes. A later change of the lane does not show.

**Test.** `test_a_job_is_shown_with_its_lanes_time_limit` in `test_meanings.py`.
