# A named job of one task ran each time that it was sent (clients-6)

**Found by.** A model tester of the clients.

**How it showed.** A script with `--job link` was run twice, and two links ran in one folder.

**Cause.** A single task got a random key, with or without `--job`.

**Fix.** Its key follows from its digest. The digest of the whole task was the first idea, but keys are shown, so a reader could have tested guesses
at a password against it. The variables' values are left out, and tasks that then collide get the next free number. A loop that sends one command many
times under one name now adds it once, and says so.

**Test.** `JobEndingsTest.aNamedJobsSingleTasksAreEachAddedOnce`.
