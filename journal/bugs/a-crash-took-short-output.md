# A crash took what a running task had printed, if that was under 4 KiB (Q4)

**Found by.** It was known from reading, and left on purpose, as a file would tax every brief task.

**How it showed.** A task printed `begun`, and a crash of its peer ended it. `allot logs` then had nothing.

**Cause.** Short output was only in the peer's memory.

**Fix.** [A thread copies it to a file](../short-output-in-a-crash.md) once the task has lived for 0.2 to 0.4 s. `allot logs` prints it, and then fails as it does for long output that a crash has cut, since more may have been printed.

**Tests.** `OutputTest.shortOutputOfARunningTaskOutlastsACrashAndLeavesNoFileOtherwise`, and `test_brief_output_outlasts_a_crash_that_ends_its_task`, which was expected to fail.
