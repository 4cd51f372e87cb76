# What was checked after the first fixes at level 8

**New testers.** Three model testers had an hour on 0.9.0, and found 39 bugs: 8 in the core, 9 in the operator's tools and 22 in the clients. Six more had up to half an hour each on a group of fixes. They found 37, and 22 of those had been caused by the fixes. Among them were a false success (heavy-1) and a restart that failed finished tasks (phase-3). Both had passed the stories that came with their changes. The last mends of backups, of Python and of again-1 had no further tester.

**The scripts of 0.9.0's worst finds.** On cc6c9c722, 45 ran once each, on three cores of a busy host, and all held. peers-4, steward-4 and steward-10 ran only on earlier commits.

**A first run of all checks,** on crowded cores, failed six of them: formatting, a compiler's warning, one story of order, a thread pool that a resident JVM may not have, [a planted bug that escaped](bugs/batch-too-large-to-send.md), and [a seed](bugs/the-simulated-operator-left-a-new-peer-astray.md).

**Second readings.** Model readers who had not written them agreed to two new excuses: `RunCheck.missesAMate`, and the simulated operator's new `--join` for a stable peer. They found the replaced stories sound, with two remarks. `ShardLoss` no longer judges shares in its first 5 s. The story of a requeue in `KeptRunsStoriesTest` would also pass if the run were adopted first.

**Not done.** Nothing was timed on quiet cores or against 0.9.0, and nothing ran at full size. The black box and the older finds were not run as a whole. The main Java code grew by about 5,400 lines.
