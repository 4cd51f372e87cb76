# A task that a signal killed had no reason

It has no id. A model tester of running commands noted it.

**How it showed.** A crashed command had exit code 139 and no `reason`, just like one that exits with 139. The manual says that the reason names any cause that allot knows.

**Cause and fix.** The launcher knew the signal, and passed on only the code. The reason is now "killed by signal 11".

**Test.** `CommandTest.reportsTheExitCodeAndEachStream`.
