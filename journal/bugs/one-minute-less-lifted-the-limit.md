# `TimeLimit-=1` lifted a job's time limit (client-10 of 0.9.0)

A model tester of clients found it.

**Cause.** `scontrol` moved the sign of `-=` to the number, and then took "-1" for Slurm's word for no limit.

**Fix.** Only the whole word `TimeLimit=-1` lifts the limit.

**Test.** `test_scontrol_changes_limits` in `test_changes.py`.
