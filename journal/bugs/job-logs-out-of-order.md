# `job logs` prints keyed lines in a random order (clients-7)

**Found by.** A model tester of the clients.

**How it showed.** Twenty lines of `--json-lines` with keys of their own came out shuffled, with exit code 0, and `logs parts:3` found no task.

**Cause.** A task's place is kept only in the key that the command line makes up.

**Fix.** `TaskRequest` and `Task` get a `position`, which the command line sets for lines
with keys and for reruns, and which is no part of the digest. `JOB:ITEM` falls back on listing the job, which also finds `z:008`.

**Test.** `JobEndingsTest.linesWithKeysOfTheirOwnKeepTheirPlaces`, which failed before.
