# A run that never began ended a task's output (senders-9)

**Found by.** A model tester of the clients.

**How it showed.** The store went away during a fetch. Readers by HTTP and Python then stopped with nothing, though the next attempt printed.

**Cause.** The run that was given back had two empty streams, which had ended.

**Fix.** An empty stream counts as ended only once its attempt is over. Python holds on to an attempt only once it has printed.

**Test.** `OutputStoriesTest.theOutputOfARunThatNeverBeganDoesNotEndTheTasks`.
