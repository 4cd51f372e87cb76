# A restart deleted a running task's output, and killed the task (core-11 of 0.9.0)

**Found by.** A model tester of the core.

**How it showed.** On a peer with 1 GiB of output, a kept task failed with 126 and an `EOFException` after `allot restart`.

**Cause.** The new process's archive took open files for ended ones, and trimmed them before any run had claimed its own. A missing file was then a fault of the peer.

**Fix.** The archive deletes nothing until each recovered run has named its files. A missing or short file costs only the bytes before the tail: see [gaps in output](../gaps-in-output.md).

**Test.** `OutputTest.aKeptRunsFileDoesNotExpireThoughThePeerIsOverItsBudget` and `KeptOutputTest.aFileThatIsMissingOrShortCostsOnlyTheBytesBeforeTheTail`.

**Cost and limits.** A peer that has recovered runs expires no output until it has joined.
