# The output of an attempt that was not the result was thrown away

Id: tasks-1. A model tester of running commands found it.

**How it showed.** A script trapped SIGTERM at its time limit, printed "saved checkpoint", exited with 0 and was retried. A second later, `allot logs --attempt 1` said that its output was gone.

**Cause.** Output of under 4 KiB gets no file if the result will hold it, and the runner guessed that from the exit code. But the worker can turn 0 into 124, a stopping peer drops the
outcome, and the owner ignores one that comes after a cancel or a removal.

**Fix.** Only the owner knows, so it now says: its orders name the attempts that became results. The peer keeps an ended attempt's tails in memory until then. It writes them
to files if no such word comes in 5 s, or when it stops. A failure with retries left is still written at once.

| other option | why not |
| --- | --- |
| Write whenever the task has retries or was told to stop | It misses removals and late outcomes, and every success with retries would cost two files. |
| Let the worker decide when it hears "recorded" | The owner says that of outcomes that it ignores, too. |
| Always write | 2,000 commands a second would make 4,000 files a second. |

**Cost.** A task's reference and a number for each command, in a message that is sent anyway. A pool whose commits take over 5 s writes small files that nobody needs.

**A wrong step.** At first a run that ended after the store had closed wrote its files too. That raced with whoever removed the folder, and made tests fail now and then. Such a run was killed by the peer's exit, and now counts as in a crash.

**Left.** A peer that is killed loses the tails that it has in memory. Reading them fails; they are never shown as empty.

**Tests.** `OutputStoriesTest`, `OutputTest.aSuccessThatIsNotSaidToBeTheResultSoonGetsAFile` and `CommandTest.theOutputOfASuccessThatIsNoResultOutlastsARestartAtAnotherAddress`.
