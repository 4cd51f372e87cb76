# Steps inside steps hung a large farm (phase-5)

**Found by.** A model tester of the workers' fixes. 0.9.0 has it too.

**How it showed.** A job started 1,100 steps in the background, and each called `srun` itself. None got done. With 1,000 they did.

**Cause.** A job could have 1,024 calls open. Waiting steps held them all, so the running steps' own calls were never accepted.

**Fix.** That one number bounded both threads and descriptors. Now at most 1,024 steps run, and twice as many with nested ones. A step that waits takes only a descriptor, and beyond its own 1,024 a job borrows from a quarter of the peer's limit on those. Under the shipped unit that is 131,072.

A second socket for nested calls was weighed. A restart would have had to make it again in a cell that has a task, where the peer changes no files.

**Test.** `StepFarmTest.aStepCanStartAnotherThoughOverAThousandWait`, which was expected to fail.

**What is left.** The hang returns once the jobs of one peer have borrowed all of that. `StepFarmTest.alsoOnceAnotherJobHasBorrowedAllThatThePeerLends` takes that room first, runs the same farm, and is expected to fail.
