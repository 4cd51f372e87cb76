# Large tasks made steps of many megabytes

**Found by** the swarm, once its meter counted bytes.

**How it showed.** When 64 tasks of 260 KB started or were lost together, one step read and wrote up to 27 MB.

**Cause.** A shard granted up to 8 MiB of tasks in one round, and recorded up to 12 MiB of results after one commit. A result's bytes are read once and written twice.

**Fix.** A lane starts no more on a shard while 512 KiB of its large tasks wait for their commit. Other lanes go on. Results that can wait fill a batch only up to 512 KiB.

**What is left.** A replica that has fallen behind writes up to 48 MiB of patch in one step, as half a patch would be of no use if its source died. The swarm's meter leaves those steps out.

**A planted bug** that takes away the limit of 12 MiB was then no longer caught, as the new limit made it harmless. It now takes away both.

**Tests.** `StepSizeStoriesTest.manyLargeTasksStartAndEndAtOnce`, whose largest step was 8.4 MB without the fix. The swarm fails any other step of over 8 MiB. With the fault of large tasks forced on 100 seeds, and both limits still at 1 MiB, the largest was 4.6 MB.
