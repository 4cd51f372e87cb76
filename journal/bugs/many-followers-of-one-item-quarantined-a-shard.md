# Many followers of one item quarantined a shard

Id: brink-1 of 0.9.0. A model tester of limits found it.

**How it showed.** 40,000 tasks followed one item of another job. That item's shard was quarantined in each new term, as "a batch is too large to send".

**Cause.** A task's watchers were one row, which was rewritten for each new one, and the batch kept every version. The letter that did this was stored, so it came again.

**Fix.** A batch keeps one change for each key, and a letter writes each task's row once. From level 8 a full row becomes a page, and the pages are told one after another by letters of the shard to itself. Disks that 0.9.0 had left in that state opened with all 40,000 tasks, and were not quarantined.

**Cost.** Until `allot upgrade finish` the row still grows with its watchers.

**Test.** `StepSizeStoriesTest.manyTasksFollowOneItem`, which met the same quarantine before.
