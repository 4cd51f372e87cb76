# `allot job get` died of a million files (warden-9 and caller-6 of 0.9.0)

**Found by.** Two model testers, of the operator's tools and of clients.

**How it showed.** `allot job get` died for want of heap on a job whose tasks had collected a million files together.

**Cause.** It held every task's list, and a draft's path for each file.

**Fix.** `JobFetch` measures each list, and then unpacks groups of tasks with about 100,000 names.

**Cost.** A larger job's lists are read twice, and its files replace older ones group by group.

**Test.** `JobFetchTest.aJobOfManyFilesComesAGroupAtATime`. It failed with the fix undone. The script of warden-9 held, with a million files. So did its control. That of caller-6 was stopped after 330 s on crowded cores, with no verdict.
