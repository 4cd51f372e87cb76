# A read-only token stalled a task (tasks-3)

**Found by.** A model tester of running commands.

**How it showed.** One read with `reader=true` made a task that prints much wait on its pipe, until it passed its time limit.

**Cause.** `TeamApi` passed the flag on for every token, and the flag makes the task wait for its reader.

**Fix.** A read-only token's flag is dropped. A refusal would have broken programs that only follow output. A token that may submit keeps the flag, as it
could cancel the task anyway.

**Test.** `ReadOnlyTokenTest.noTaskWaitsForItToRead`.
