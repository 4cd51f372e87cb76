# The output of earlier attempts

**The problem.** A task printed 20 rows to its `--stdout` file and kept a checkpoint. Its peer was restarted, the second attempt emptied the file, and the task succeeded without its first rows (public-8, from a model tester). With `--retries`, the first attempt's error message was lost in the same way.

A test that was written for the mend showed a second fault. An attempt on a peer that is cut off goes on running, and wrote into the file of the attempt that replaced it.

**Options.** Only the last was built.

| Option | Outcome |
| --- | --- |
| Append by default | A task that starts from its beginning writes its rows twice. |
| Put the attempt's number in every name | The user no longer gets the file that they named. |
| Move the old file to `out.attempt-1` | It is easy to find. But `cat out/*` then reads an unfinished attempt's rows too, so a crash would change an answer. |
| Take the old file into the pool's kept output | That holds 8 MiB for 7 days, and the next attempt runs on another peer than the one that `logs` asks. |
| Copy the old file, and empty it | It keeps the inode, but costs the file's size, and an attempt that still runs writes into the new output. |
| **Move it to a hidden name beside it** | Chosen. It takes one `rename`, and an attempt that still runs follows its file. |

The name holds the task's id and the time of its acceptance, so no other task's file is replaced, and `allot logs` can trust one that it finds on its own machine. The new file gets the old one's mode. A link must stay a link, and a file in a sticky folder may not be movable, so those are copied. If neither works, the attempt fails, as it must not destroy what it cannot keep. A kept file also [stops an attempt that has stalled](trying-task-endings.md).

**Telling a file from `/dev/null`.** The calls are made by the task's process, under its account, from a list that can only compare a call's result with a word of memory. `lseek` would pass over an empty file, into which the earlier attempt may yet flush its buffer. So the list compares the result of `statx` with the eight bytes that end with the mode, whose top bit is set for a regular file.

**A wrong first step.** `allot logs` first learned of the file from the earlier attempt's peer. That peer is gone in just the case that matters, so it now takes the name from the task. For that, a task's `stdout_file` has its `cwd` in front.

**Limits.**

- `job rerun` makes new tasks, which empty their files as any new submission does.
- The hidden files are never deleted. None of this was tried on NFS.

**Tests.** All five of `OutputFilesTest` failed before the change. `LocalPoolTest.logsPrintsWhatAnEarlierAttemptWroteToItsFile` covers the command line.

## Edge cases of output files

These details held when the manual was shortened for 0.9.0.

A `--stdout` or `--stderr` file is emptied when the task first starts, as by a shell's `>`. That goes for a task of `job rerun` too. The command writes to a pipe, which a process of the task copies to the file, so `echo >/dev/stderr` and `tee /dev/stdout` erase nothing. The task fails if that copy does, as on a full disk. A task that is killed may lose what was still in the pipe. With `--append`, a write of up to 64 KiB stays whole beside other tasks' writes, unless its task stands still for a second in the middle of it.

The earlier output moves to `.allot-ID.TIME.attempt-N.stdout` or `.stderr` in the same folder, where TIME is the task's `accepted_at_ms`. That name is hidden, so that `cat out/*` reads no row twice. allot never deletes it. If the task's account cannot make that file, the attempt fails with 126 and leaves the output as it is.

That file also keeps an old attempt from starting late, on a peer that was paused or cut off. If the output file is a link, an old attempt that already runs can still write into it.
