# `job cancel` with an empty name cancelled every job (connect-1)

**Found by.** A model tester of the clients and connectors.

**How it showed.** `allot job cancel "$JOB" --lane a`, with `$JOB` unset, cancelled all jobs of the lane. An empty `--lane` passed the guard for a
name that several teams use.

**Cause.** The pool read an empty parameter as no filter, and the command cancelled whatever the count had found.

**Fix.** Every route refuses an empty `job`, `key` or `host`. An empty `lane` is the path of the tree's root, so the pool still takes it, and the job
commands refuse it. An empty cursor still means the start.

**Test.** `JobEndingsTest.anEmptyNameOrLaneCancelsNothing`.
