# A later part of a job made up for tasks that were never sent (users-3, sdk-3, recheck-gaps-3, recheck-names-1, recheck-names-4)

**Partly open.**

**Found by.** A model tester of the clients.

**How it showed.** `--job frames --array 1-40` was half refused, so 26 tasks were missing. `--array 41-80` then made the job `succeeded` with 54 of 80 tasks, and its follower ran.

**Cause.** The pool knows how many tasks are missing, and not which. The second submission declared the stored keys and its own, which met the first one's size.

**First fix.** While tasks were missing, the command line sent an array or a file only if it added nothing, repeated every stored key, or had exactly the job's size. Single tasks, clients' calls and plain requests could still fill the gap, and so could another array of the same length (sdk-3).

At first that refused to resume a job that a single task had joined (recheck-users-2). `aHalfSentJobIsResumedThoughASingleTaskHasJoinedIt` shows the mend. The listing of earlier keys also took in the tasks of a lane's former children, so the job never ended (recheck-users-7, `aJobDoesNotCountTheTasksOfItsLanesFormerChild`). A model tester of the fixes found both.

**Fix.** The pool notes which tasks a job lacks, and looks them up before it says so. [The design](../missing-tasks.md) has the options, the cost and what is left. The command line still refuses a part that neither repeats nor completes a short job, as 0.5.0 may have begun that.

A model tester of that fix found two gaps (recheck-gaps-3). A key that another job had taken counted as the task's arrival, which is mended (`aKeyThatAnotherJobHasIsNoTaskOfThisOne`). And if over 64 tasks are refused and all but a few are resent, those few are likely not in the sample. They now all have rows of their own, as the notes are rewritten with each change of the counts (`anotherTaskDoesNotMakeUpForOneOfVeryManyThatIsNotResent`, `aLargeGapIsFilledByAllItsTasksAndNoFewer`). That costs a row for each refused task, and a lookup of each after every request of the job. It was not timed.

Another found two more. I had let any array through that repeated one task, and between requests the pool knew only the last key, so `0-60:2` filled `0-20` (recheck-names-1). The refusal is back, and the first request names a sample of the later keys. And a lane that refused all of its part of an extension noted nothing, though another lane had taken its own (recheck-names-4, `JobGapsStoriesTest.aJobThatIsExtendedInTwoLanesLacksWhatOneOfThemRefused`). If the lanes' tasks come in different requests, one that has fewer lanes than its `job_lanes` now notes its refused tasks though it stored nothing (`soDoesOneThatIsExtendedByARequestForEachLane`). So such a refusal leaves a finished job `incomplete` until the tasks are resent.

A client's call without keys named no last task, so any task filled its job if it stopped between two requests. The clients now show that task to the pool (`JobEndingsTest.noOtherTaskMakesUpForWhatAKeylessCallLeftUnsent`, `test_no_other_task_makes_up_for_what_a_keyless_call_left_unsent`). It costs the clients a hash of each keyless task of a job.

**Test.** `MissingTasksStoriesTest`, and `JobEndingsTest.noOtherTaskTakesThePlaceOfOneThatAnInterruptedSubmissionLeft`. The former expected failure filled its gap with identical tasks under new keys, which the manual allows as a resend. Its successor, `anotherRequestsTasksDoNotMakeUpForMissingOnes`, uses different tasks, and `withALastKeyEvenAnIdenticalTaskTakesNoPlace` keeps the identical ones. `earlierIdenticalTasksDoNotMakeUpForMissingOnes` is expected to fail.
