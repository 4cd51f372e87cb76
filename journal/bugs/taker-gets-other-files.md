# A follower got other files than its job's (files-1, files-9, files-13, files-14, files-15, files-17, repairs-2, repairs-3)

**Found by.** Model testers of files and of repairs.

**How it showed.** Followers succeeded without a rerun's items, with an item twice, with an earlier job's files, or with those of a run that a restore had forgotten. Others failed with a false cause.

**Cause.** A worker found the job by its name and a window of time, and never looked at its state. A pin vouched for itself once the job had ended in any way. A list was reused whenever the counts were equal.

**Fix.** `JobChain` goes by ids, through every rerun. The job's record says whether a list is whole, and the numbers must be equal. A job that runs again is waited for, and one that has failed since fails a task that needed its success. Of two successes with one key, the later counts. Both clients' `job get` follow the same chain.

A task from level 5 has no id. It trusts a pin only of a job that had succeeded, its job is pinned as it is accepted, and it fails on an item that came twice.

**Cost.** That [broke clean-up tasks from level 5](clean-up-lost-a-failed-jobs-files.md), which is mended.

**Test.** `JobOutputsTest`.

The script of files-13 waits for the job's record to expire, which a taker now prevents. To reach the search among pins alone, found its pool on 0.7.0, roll the peers without finishing the upgrade, and run the rest unchanged.
