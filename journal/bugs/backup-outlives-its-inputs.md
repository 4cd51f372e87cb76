# A restored task found its inputs deleted (N4)

**Found by.** It was known from reading.

**How it showed.** A task waited at a backup, and then succeeded. Its inputs went at the next sweep, so a restore an hour later could not run it.

**Cause.** An input's day of grace was counted from its sending, and not from its last use.

**Fix.** Each sweep writes a pin of the sets that unfinished tasks name. A young pin keeps its sets, so they stay for a day after that.

**Cost.** Inputs count toward the quota for up to a day longer.

**What else was tried.** An older backup, or a copy that runs beside its original, still needs its own copy of the store. A pool cannot know which backups exist, so it cannot keep files for them all.

**Test.** `JobOutputsTest.aTasksInputsOutlastItForTheSakeOfBackups`.
