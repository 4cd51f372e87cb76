# A task that ended as its peer crashed never got a result (core-10 of 0.9.0)

**Found by.** A model tester of the core.

**How it showed.** After one crash, a task with over 4 KiB of output stayed `running`, and the next process spun a core on it.

**Cause.** `OutputLog.reopen` read until the file gave null, which only an open file does. The file is ended before the outcome is saved.

**Fix.** A file that is reopened is open again, in whatever state it was left.

**Test.** `KeptOutputTest.aFileThatWasEndedBeforeTheOutcomeWasSavedIsReadToItsEnd`, and `KeptRunTest.longOutputThatWasEndedBeforeTheCrashIsKept` on real processes.
