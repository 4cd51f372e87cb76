# A clean-up from level 5 lost a failed job's files (admin-2, steward-6)

**Found by.** A model tester of the operator's tools.

**How it showed.** A task with `--after-any map --input-from map` waited until `map`, which had failed, had expired. It then failed too, though 0.7.0 gave it the files.

**Cause.** [Our own mend](taker-gets-other-files.md) trusted only the pin of a job that had succeeded. A task from level 5 does not keep its job's record, so nothing else could say that the list was whole.

**Fix.** For such a task, a job that ends without success gets a second, empty pin, whose name begins with `ended.`. Only a task that needs no success reads it. A new field would have been plainer, but peers of 0.7.0 refuse a pin that has one.

**Test.** `JobOutputsTest.aCleanUpFromLevel5GetsTheFilesOfAFailedJobThatHasExpired` failed without it.

**Going back (steward-6).** That pin first lay in a folder of its own. A later model tester went back to 0.7.0 before the upgrade's finish, whose sweep deleted it, so the handler failed after all. It now lies beside the others, where 0.7.0 keeps it and reads it as its own. The same test now also requires that, and failed before.
