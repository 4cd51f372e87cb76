# An open `allot exec` shell cost a stopped task its files (phase-6, in the fixes of 0.9.0)

**Found by.** A model that tested these fixes, before any release.

**How it showed.** A task saved its work at SIGTERM and exited, while an idle shell had entered it. Its result had no files.

**Cause.** The run now [waited for the shell](entered-commands-had-no-grace-period.md), so the grace period ended with a kill, and a run that is killed stores nothing.

**Fix.** A kill that finds none of the task's own processes lapses.

**Test.** `PhaseTest.anEnteredCommandHasTheGracePeriodThoughTheTasksOwnProcessesHaveEnded`.
