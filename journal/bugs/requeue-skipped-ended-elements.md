# `scontrol requeue` skipped ended elements in silence (caller-3 of 0.9.0)

A model tester of clients found it.

**Cause.** It complained only if all the named elements had ended.

**Fix.** It requeues those that run, and then fails if any has ended, with the advice to rerun the job.

**Test.** `test_a_requeue_says_that_it_has_left_out_what_has_ended` in `test_meanings.py`.
