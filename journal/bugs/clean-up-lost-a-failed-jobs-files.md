# A clean-up from level 5 lost a failed job's files (admin-2)

**Found by.** A model tester of the operator's tools.

**How it showed.** A task with `--after-any map --input-from map` waited until `map`, which had failed, had expired. It then failed too, though 0.7.0 gave it the files.

**Cause.** [Our own mend](taker-gets-other-files.md) trusted only the pin of a job that had succeeded. A task from level 5 does not keep its job's record, so nothing else could say that the list was whole.

**Fix.** For such a task, a job that ends without success gets a second, empty pin under `ended/`. Only a task that needs no success reads it. A new field would have been plainer, but peers of 0.7.0 refuse a pin that has one.

**Test.** `JobOutputsTest.aCleanUpFromLevel5GetsTheFilesOfAFailedJobThatHasExpired` failed without it.
