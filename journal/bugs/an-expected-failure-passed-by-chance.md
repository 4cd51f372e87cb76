# The expected failure for `sstat` passed by chance (no id)

**Who found it.** CI, which failed a commit on which a whole run had passed shortly before.

**How it showed.** `test_sstat_sees_the_memory_of_each_machine` was an unexpected success. It has the second of two ranks hold 200 MiB, and `sstat` asks only the first machine.

**The cause.** The test's rank computed `b"x" * (200 << 20) * node`. That builds 200 MiB on the first machine too, and then multiplies it by zero. The peer samples memory, so it saw a part of that moment: 94 and 127 MiB in two runs, and over 200 in CI.

**A wrong guess.** We first blamed the page cache of a cold machine, and rewrote the test to measure the first machine before it chose a size. That version showed a peak of 4 MiB, which ruled the cache out.

**The fix.** One pair of brackets. The first machine's peak is now 4 MiB. With the memory on the first rank, the same assertion passes.

**The lesson.** An expected failure hides why it fails. Read its message once without the mark, and see it pass with the bug's trigger left out.

## The others

We then read the message of every expected failure that runs on real processes or real time: 11 in Python, 2 of the Slurm trials and 13 in Java. Each failed for its stated reason, on four crowded cores and again on one. Five could have passed by chance, though none was seen to.

| Test | What it rested on | Now |
| --- | --- | --- |
| `WaitingLanesStoriesTest` | A ratio of CPU times | It compares garbage: 5.8 times, where 2 would pass. |
| `StepFarmTest` | The farm of the test before it had given back its room. That is just as much as this one lacked. | Its farm has 200 more steps. |
| `MachineEndTest` | The task's end was reported within 10 s. | It waits for 60 s. |
| `test_open_bugs.py` | Any error of `allot submit` counted as the task's failure. | It reads the task's state. |
| `test_silent_differences.py` | `PYTHONHASHSEED` was unset. | One test is skipped if it is set. |

A sixth [began to fail for another reason](a-follower-keeps-a-lost-value-from-coming-again.md) when its bug was mended. The simulator's expected failures repeat exactly, so only a change of the code can turn one.
