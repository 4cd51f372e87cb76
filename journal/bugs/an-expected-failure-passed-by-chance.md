# The expected failure for `sstat` passed by chance (no id)

**Who found it.** CI, which failed a commit on which a whole run had passed shortly before.

**How it showed.** `test_sstat_sees_the_memory_of_each_machine` was an unexpected success. It has the second of two ranks hold 200 MiB, and `sstat` asks only the first machine.

**The cause.** The test's rank computed `b"x" * (200 << 20) * node`. That builds 200 MiB on the first machine too, and then multiplies it by zero. The peer samples memory, so it saw a part of that moment: 94 and 127 MiB in two runs, and over 200 in CI.

**A wrong guess.** We first blamed the page cache of a cold machine, and rewrote the test to measure the first machine before it chose a size. That version showed a peak of 4 MiB, which ruled the cache out.

**The fix.** One pair of brackets. The first machine's peak is now 4 MiB. With the memory on the first rank, the same assertion passes.

**The lesson.** An expected failure hides why it fails. Read its message once without the mark, and see it pass with the bug's trigger left out.
