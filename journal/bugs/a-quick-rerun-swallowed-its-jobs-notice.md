# A quick rerun swallowed its job's notice

Id: storm-5 of 0.9.0. A model tester of the core found it.

**How it showed.** A job was cancelled while its worker was paused, and was rerun at once. The notice of its end never came.

**Cause.** A notice waits until none of the job's tasks can still run. By then the job had a rerun, and such a job sent none.

**Fix.** A job that has ended sends its notice when it is rerun, if not before. If its home hears of the end only later, it goes by the job's own tasks.

**Cost.** That notice may come while a cancelled task still runs on a silent worker.

**Test.** `JobNoticeStoriesTest.aJobThatIsRerunWhileItsCancelledTaskMayStillRunTellsOfItsEnd`, which failed before.
