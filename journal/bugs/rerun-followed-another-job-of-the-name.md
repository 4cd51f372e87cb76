# A follower's rerun followed another job of the same name (jobs-3)

**Found by.** A model tester of jobs.

**How it showed.** `link` in lane b followed `build` in lane a. Lane b then got a `build` of its own, and the rerun of `link` ran after that one, though the first had failed.

**Cause.** A rerun sent the names again, and they were looked up anew.

**Fix.** A task is stored with the ids that its names meant, and its rerun looks up those. We first meant to read them from the task's queue, but that leaves out jobs that were done already, which may have been extended since. Each of a task's inputs gets its job's id in the same way.

**Cost.** A few bytes for each job that a task waits for. A rerun whose job has expired is refused, even if a new job has the name; `--after` then names that. Tasks that were accepted before level 6 still go by name.

**Test.** `FalseSuccessStoriesTest.aRerunFollowsTheJobThatItsTaskDid`.
