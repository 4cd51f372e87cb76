# A test's trap exited inside another (no id)

**Who found it.** CI, where `RunControlTest.aSignalReachesOnlyTheProcessesThatItNames` missed one process's line.

**The cause.** The test sends two signals in a row. Bash can run the second's trap, which was `exit`, before the first has printed. With no pool at all, that script lost its line in 44 of 3,000 tries.

**The fix.** The second trap only sets a flag, which lost none of 3,000. The assertions are unchanged.
