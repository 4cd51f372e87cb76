# Node.js in the background cut a job's output

Id: leans-7 of 0.9.0. A model tester of what allot assumes of other programs found it. It is mended in part.

**How it showed.** A script started a Node.js program in the background, and then printed a large file by `cat`. The job succeeded with a small part of that output.

**Cause.** Node makes a pipe non-blocking, and all of a task's processes share [the pipe before their output file](../output-files-behind-a-pipe.md), with its flags. So `cat` gave up at the first full pipe.

**Fix.** The relay keeps a copy of the task's end until the main process ends, and clears the flag whenever bytes come. Node sets the flag just before it first prints.

**Cost.** The relay makes two more system calls for each read, and six if it had to wait.

**Still open.** A program may set the flag and print nothing, as after `process.stdout.isTTY`. If the next output is a burst of over 64 KiB, the relay is too late, as in 3 runs of 3. A timer would only narrow that, and would keep [sleeping tasks](../watching-sleepers.md) awake. Larger pipes count against a limit of the account, past which all its new pipes get two pages. Neither was built.

**Tests.** `OutputFilesTest.aProgramThatUnblocksItsOutputCutsNoOthers`, which failed before. `norDoesOneThatPrintsNothing` is expected to fail.
