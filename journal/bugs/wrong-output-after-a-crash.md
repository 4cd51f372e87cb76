# After a crash, a peer served wrong bytes as a task's output

Id: tasks-15. A model tester of running commands found it.

**How it showed.** Tasks printed numbered lines, over 8 MiB of them, and their peer was killed. Afterwards the oldest 64 KiB of the ring held lines from 7 MiB later.

**Cause.** A write went over the ring's oldest bytes before the header counted it. And a file that was never ended had no checksum, so a power cut could leave zeros in it.

**Fix.** A write stays within one block of 64 KiB, and an unended file never serves the ring's oldest block. Its header carries a hash of the checksums of the other blocks, which
the writer keeps in memory. So a killed peer leaves a file that passes, and one that a power cut tore counts as lost. Recording the boot's id instead was simpler, but would
have lost every running task's output at each reboot, even if all of it had reached the disk.

**Cost.** One more CRC32C of each byte. Unended files of 0.5.0 have no checksum, and are served as they are, less that block.

**Tests.** `OutputTest.aCrashBetweenAWriteAndItsHeaderServesNoWrongByte` and `anUnendedFileThatAPowerCutLeftWithAHoleIsGone`.
