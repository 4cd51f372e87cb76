# `scancel -t PENDING` killed running elements (caller-8 of 0.9.0)

A model tester of clients found it. Of an array of 5,000, 385 were killed in the middle of their work.

**Cause.** `scancel` listed the waiting elements and then cancelled each, which took seconds. A cancel does not ask whether its task still waits.

**Fix.** It holds the jobs, lists them again, cancels, and releases those that it held, also at a signal. A conditional cancel in the pool would be cleaner, but needs a new level and a new call.

With two such commands at once, the first released the hold that the second relied on (carry-15). So each task is also looked at just before its cancel, which leaves that case a gap of one call. The tester's script holds, and it has no test of its own.

**What is left.** If `scancel` is killed outright, the job stays held, as `squeue` shows, until `scontrol release`. And a user's own hold that arrives meanwhile is released with it (carry-13), as a job has only one.

**Tests.** `test_a_cancel_of_waiting_elements_spares_all_that_start` and `test_it_leaves_the_other_elements_free_to_start` in `test_meanings.py`.
