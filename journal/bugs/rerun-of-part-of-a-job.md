# A rerun of part of a job stood for all of it (clients-5, reports-1, clients-12)

**Found by.** Model testers of the clients, and of faults known from other schedulers.

**How it showed.** By the manual's recipe, `link` ran while `compile` still did. And `job rerun --wait` left out failures that had expired, and exited
with 0.

**Cause.** The rerun took the failures that it found, and `--after` put it in the place of all the task's waits.

**Fix.** `job rerun` refuses a job that has not ended, is not whole, or has fewer failures to list than to count. The pool itself follows a job to its
rerun, if that repeats all that did not succeed. So a task that is rerun keeps its waits, also when `--after` names their reruns, and a rerun that
leaves out cancelled or lost tasks lets nothing start.

**Test.** `JobEndingsTest.whatFollowsARerunWaitsForAllOfTheFirstJob` and `aRerunDoesNotLeaveOutExpiredFailures`.
