# `scancel -t PENDING` borrows the user's hold (carry-13)

**Open.** A model tester of the clients' fixes found it. [The fix for killed elements](scancel-of-pending-jobs-killed-running-ones.md) caused it, and stays, as that bug was worse.

**How it shows.** `scontrol hold` exits with 0 while such a `scancel` works on a part of the array. That then releases the job, and held elements run.

**Cause.** `Scancel.holding` holds the job so that nothing starts meanwhile, and a job has only one hold.

**What a mend needs.** The pool needs a cancel that acts only on a task that still waits. It was not tried, and the bug has no test.
