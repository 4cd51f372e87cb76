# Output files lie behind a pipe

**Problem.** A task with `--stdout` or `--stderr` had the file itself. `/dev/stderr` is a link to that file, so `echo note >/dev/stderr` opened it again with `O_TRUNC`. In others-5, 100 of 110 rows became NUL bytes, and the task succeeded. The same script loses nothing under `--wait`, so a trial run looks right.

No flag of a descriptor protects its file from another `open`, so the task must hold a pipe. The question was who copies it. Only the last option was built, and the others were judged by reading.

| Option | Verdict |
| --- | --- |
| `O_APPEND` alone | It ends the NUL bytes, and the rows are still erased. |
| An append-only attribute, or Landlock's right to truncate | The command's `open` then fails, which breaks a script that works elsewhere. |
| Other links in the cell's `/dev` | They miss `/proc/self/fd/2`, need a mount namespace, and lose the order of lines. |
| The peer or the cell's first process copies | Both are root. Their writes would pass quotas, keep a set-user-id bit, and reach files under `/proc` with root's rights. A peer that woke from a stall would also append a stale attempt's buffered bytes. |
| **A process of the task copies** | Chosen. It has the task's account and cgroups, so the lease freezes it, and a stalled peer does not stop it. |

`OutputRelays` forks it after the files are open, as a list of system calls, with no change to the launcher's machine code.

- It is a child of the cell's first process. As the command's child it would hang `1 while wait > 0`.
- It does not share the first process's memory, as the command does until its exec. Under Landlock alone the task could otherwise trace it, and so write to that memory.
- Killing leftovers spares it, and the run waits up to two minutes for it. Otherwise `--kill-leftovers` would race with the last lines.
- A task no longer sees a full disk in its own `write`, and might exit with 0. So the relay writes one line to the peer's idle pipe, and the run fails with that reason. Its exit code would not do, as an orphan's end can go untold while the peer is stalled.

**A wrong guess.** I first kept the old test for two names of one file, which grows one and looks at the other, and so cannot be used with `--append`. Two relays then swapped lines, which `withAppendAllAttemptsShareTheFile` caught. A list of calls can compare only a result with a word in memory, but `lseek` on a memory file returns its argument, so inodes can be compared after all. An inode with its top bit set counts as different. That costs only the order of the two streams, since all files are now opened for appending.

**Costs.** Each file takes one of the task's processes. The stream can no longer be sought in. A task that is killed outright loses what was in the pipe, at most 64 KiB. A write of over 64 KiB to a file that other tasks append to can be parted. At first so could one of over 4 KiB, which [a tester mended](trying-order-and-output-files.md).

**Jobs of `sbatch`** open their files in their own shell, as only the peer knows `%N` or `%j`. They get the same relays [through the program for steps](steps-in-the-peer.md#a-scripts-own-output).

## The pipe against the file itself

The pipe brought two bugs of its own, [one with Node.js](bugs/node-js-cut-a-jobs-output.md) and [one for a script that reads its own file](bugs/a-job-missed-its-own-last-lines.md). So both ways were built, and real jobs printed 2 MB under each. The other way is the commit "Try giving a task its output file itself".

| The script also has | The file itself | The pipe |
| --- | --- | --- |
| `echo >/dev/stderr`, `tee /dev/stderr`, `sort -o /dev/stdout`, `dd of=/dev/stdout`, or Python's `open("/dev/stdout", "w")` | All earlier output is erased, in 15 runs of 15. | whole |
| Node.js in the background, which prints | whole | whole |
| The same, if it only asks whether it has a terminal | whole | The output was cut, in 3 runs of 3, until [the relay got a timer](bugs/node-js-cut-a-jobs-output.md). |
| A look at its own last line | 0 of 1,200 looks miss it. | 19 of 4,800 miss it. |

The pipe stays. That is a judgement, as a search of 507 shell scripts of Debian and conda-forge found neither a write to those names nor Node.js in the background. With the file, one common line anywhere in a job erases its output every time. What the pipe harms needs a rarer script, and `cat` at least prints an error.

These might keep both, and were judged only by reading:

| Option | Verdict |
| --- | --- |
| Bind `/dev/stdout` to a pipe in the cell's mounts | `prog -o /dev/stdout \| gzip` would lose its data. |
| Catch each `open` that truncates, by seccomp | The watcher must read the caller's memory, and a signal could then interrupt any such `open`. |
| A lease on the file, so that a reader waits for the relay | A frozen job would hold up its user's `cat`, and NFS grants few leases. |
| Serve the file by FUSE | It alone would mend all four rows. It needs root and `/dev/fuse`, a mount for each task, and a round trip for each write. |
