# A future waited for ever for an expired result (clients-16, reports-11)

**Found by.** Model testers of the clients and of faults known from other schedulers.

**How it showed.** A program that was stopped for longer than the retention never got its value, or an error.

**Cause.** Only the feed of results could settle a future, and it says nothing of a task that has expired.

**Fix.** After an error of the feed, and every 10 s while it is quiet, the tracker compares the job's unfinished count with its own. It reads each task that is not accounted for, and one that is gone fails with `not_found`. It is not run again, since it may have been cancelled, and no peer has failed.

**Test.** `ExecutorFaultsTest.test_a_call_whose_task_has_expired_fails`.
