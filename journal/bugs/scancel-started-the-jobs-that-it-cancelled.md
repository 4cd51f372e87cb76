# `scancel` started the jobs that it was to cancel (turns-3 and turns-10)

A model tester of jobs found both.

**How it showed.** On a chain of `afterany` jobs, `scancel -t PENDING` started several, spared them as running, and exited with 0. A late copy of its request cancelled a task that it had spared, and that had been requeued since.

**Cause.** It cancelled many jobs at once, and a cancelled job has ended. A cancel counted as safe to repeat if its job had gained no task, which is untrue of one that spares some.

**Fix.** Jobs that wait for others go first, one by one, and the newest first. A cancel of waiting tasks needs its job's revision to stand.

**Cost.** Those jobs take a call each in turn, and `scancel` of several ids lists the waiting ones first.

**Tests.** `test_scancel_starts_no_job_of_a_chain_that_it_cancels` in `test_choices.py`, and `WaitingCancelStoriesTest.aLateCopySparesWhatItsFirstTrySpared`.
