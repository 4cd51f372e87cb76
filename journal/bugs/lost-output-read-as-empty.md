# Lost output read as empty

Id: tasks-2. A model tester of running commands found it.

**How it showed.** A task printed, its peer died, and it was cancelled while it waited. `allot logs` printed nothing and exited with 0.

**Cause.** The owner writes such a result itself, with empty tails, and marked them as lost only if the task had a worker just then. `OutputReader` served them as the whole stream.

**Fix.** The reader takes tails only from a result that a worker reported, which it tells by an exit code or by the worker's own reason for a cancel. That also holds for
results that earlier releases stored. `output_lost` is set whenever there was an attempt.

**The same mistake elsewhere,** found by reading:

- A peer's fault in the middle of a run gave a result with an exit code and empty tails. It now carries what was printed.
- `allot logs -f` exited with 0 if only the last attempt was whole.
- The other way round, 404 was given for output that was not gone. A peer can give an attempt back unstarted, and a follower that had seen its number was told that the task had no such attempt.
  It now gets empty pieces until the attempt begins. A restarted peer that does not answer gives 503, and no longer 404.

**Tests.** `OutputStoriesTest.outputThatWasLostIsNotEmptyAfterACancel` and `anAttemptThatMayYetBeginIsNotSaidToBeGone`.
