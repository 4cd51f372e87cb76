# `sacct` took a job's present state for any time (caller-15 of 0.9.0)

A model tester of clients found it. Two days' reports both counted a job that had run overnight as completed.

**Cause.** `--state` was tested against the present state, and the period only against the job's life.

**Fix.** With `--endtime`, a job is listed if it was in that state within the period.

**Test.** `test_sacct_asks_for_the_state_within_its_period` in `test_meanings.py`.
