# `scancel -t PENDING` borrowed the user's hold (carry-13, carry-15, and the rest of caller-8 of 0.9.0)

A model tester of the clients' fixes found them. [The fix for killed elements](scancel-of-pending-jobs-killed-running-ones.md) caused the first, so no release had it.

**How it showed.** `scontrol hold` exited with 0 while such a `scancel` worked on an array. That then released the job, and held elements ran. Of two at once, the first released the hold on which the second relied, and that killed elements which had started.

**Cause.** `Scancel.holding` held the job so that nothing started meanwhile, and a job has only one hold.

**Fix.** A job's cancel can be `only_waiting`. Each shard then goes through the job's queues in steps, which it keeps from starting meanwhile, and spares every task that is with a worker (`WaitingCancel`). It stores nothing of its own, so nothing is left if `scancel` dies. A flag on the cancel of one task was not enough, as each freed slot would start an element that had not had its call yet.

**Cost.** It needs level 8, so `scancel -t PENDING` is refused until `allot upgrade finish`. On a disk that is nearly full it stops, and says so.

**Tests.** `WaitingCancelStoriesTest`, which the old code cannot run, and `test_meanings.py`.
