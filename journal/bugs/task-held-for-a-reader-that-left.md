# A task was held for a `submit --wait` that had left (tasks-11, the command line's side)

**Found by.** A model tester of running commands.

**How it showed.** After Ctrl-C, a task that printed 20 MB stood still for a minute, and was charged for it.

**Cause.** The command line never told the peer that its reader had gone.

**Fix.** On Ctrl-C or a failure to write, it says that it has read everything, and waits at most 2 s for the answer. A task that starts only
afterwards, or starts again, still waits out the minute.

**Test.** `LocalPoolTest.aTaskIsNotHeldForAReaderThatHasGivenUp`, for a failure to write, which takes the same path.
