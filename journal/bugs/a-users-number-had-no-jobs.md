# `squeue -u $UID` listed nothing (caller-4 of 0.9.0)

A model tester of clients found it. `sacct` and `scancel` did the same, and all exited with 0.

**Cause.** A job bears only its user's name, which was compared with the number.

**Fix.** The caller's own number stands for the caller. Any other is refused.

**Cost.** Another user whose very name is a number can no longer be named.

**Test.** `test_a_user_may_be_named_by_number` in `test_meanings.py`.
