# Node.js in the background cut a job's output

Id: leans-7 of 0.9.0. A model tester of what allot assumes of other programs found it. It is mended in part.

**How it showed.** A script started a Node.js program in the background, and then printed a large file by `cat`. The job succeeded with a small part of that output.

**Cause.** Node makes a pipe non-blocking, and all of a task's processes share [the pipe before their output file](../output-files-behind-a-pipe.md), with its flags. So `cat` gave up at the first full pipe.

**Fix.** The relay keeps a copy of the task's end until the main process ends, and clears the flag whenever bytes come. Node sets the flag just before it first prints.

**Cost.** The relay makes two more system calls for each read, and six if it had to wait.

**A program that prints nothing.** It may set the flag all the same, as after `process.stdout.isTTY`, and the next burst of over 64 KiB was cut. Nothing tells the relay of the flag, so it now also clears it ten times a second. Real Node.js ran in the background of a script that waited for it, and then printed 7 MB.

| The burst comes | Cut, before | With a pipe of 1 MiB | With the timer |
| --- | --- | --- | --- |
| 1 s after Node is up | 9 of 12 | not run | 0 of 12 |
| At a look every 1 s | 10 of 12 | not run | 0 of 12 |
| At a look every 0.1 s | 12 of 12 | 0 of 12 | 0 of 12 |

The larger pipe counts against a limit of the account, past which all its new pipes get two pages, so the script set it only for this trial. The timer keeps a [sleeping task](../watching-sleepers.md) awake: it costs its peer 2.0 ms of CPU a second where it cost 0.6, and itself 0.3. Taking under 1 ms of CPU for sleep brought the first figure to 1.2, but would loosen the watch on every task's memory, and was not kept.

**Still open.** A burst within 0.1 s of the flag can be cut. Only a seccomp listener could learn of the flag in time. A task may have one such listener, which would take it from Apptainer or Podman, so that was not built.

**Tests.** `OutputFilesTest.aProgramThatUnblocksItsOutputCutsNoOthers`, which failed before, and `theFlagOfOneThatPrintsNothingIsUndoneToo`. `aBurstThatFollowsTheFlagAtOnceIsWhole` is expected to fail.
