# An old rerun hid a new failure (clients-3, reports-2, recheck-jobs-1)

**Found by.** Model testers of the clients, and of faults known from other schedulers.

**How it showed.** A weekly job failed, and `job wait` exited with 0, because last week's `weekly.rerun-1` was still kept.

**Cause.** The command line took any job of that name for the rerun, if its count of tasks matched.

**Fix.** Each job keeps the sum of the hashed ids of its tasks that did not succeed, and each rerun the sum of the ids in its keys. The pool takes a
job for the rerun if the counts and the sums are equal. That costs 16 bytes a queue, and lets the list, the page, the clients and `after` follow
reruns. Matching ids in the command line would have served only that, and would have read every result. `job rerun` refuses a name that holds other
tasks.

Failures that 0.5.0 recorded have no sum, and at first such a job could never be mended, so what followed it was cancelled. A model tester of the fixes
showed that (recheck-jobs-1). For such a job the count now suffices, if the rerun has a sum, since that rerun is then newer than the failures. `FormatTest`
shows it on every released format. A job that was already rerun under 0.5.0 still reads as `failed`, as nothing tells that rerun from an older one.

**Test.** `JobStoriesTest.onlyARerunOfTheVeryTasksMendsAJob` and `JobEndingsTest.aJobThatOnlyHasTheNameOfARerunMendsNothing`.
