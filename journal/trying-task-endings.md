# Trying to break task endings, placeholders and output files

A model that wrote none of these changes read their diffs and tried them on local pools of three to eight real peers. The pools had three cores of a VM whose load was 80 to 190. Each mend has a test that failed before it.

## What broke

### An attempt that stalled emptied a later one's file

[The author](output-of-earlier-attempts.md) had suspected it. Pausing a peer amid 1,500 short tasks did not show it: 8 tasks ran again, and every file was right. So the stall was made to order. The task's `--stdout` was a FIFO, whose opening waits as on a hung mount, and its peer was paused. Attempt 2 wrote its `--stderr` file and succeeded. When the FIFO was opened, attempt 1 replaced that answer with its own. After the mend, the same steps leave attempt 2's answer.

Only the last of these options was built.

| Option | Outcome |
| --- | --- |
| The peer checks its standing just before the launch | The stall can come after any check, and the paused peer was not even running when its task woke. |
| Each attempt writes a file of its own, which is renamed at the end | Nobody could follow the output, and a stale attempt could still rename. |
| Lock the file | A stalled attempt would hold up its successor, or take the lock after that had ended. |
| **A kept file is a fence** | Chosen. Each attempt makes one for every earlier attempt, empty if need be. An attempt that finds its own does not start. |

The order of the calls closes the race. An attempt opens the file without emptying it, looks for its fence, and only then empties what it has open. A later attempt makes the fence by renaming that very file. So either the look finds the fence, or the open file is the one that is moved away. The rename does not replace, so a stalled attempt cannot move a later one's file either. A first attempt makes four more calls for each file. Their cost was not measured.

The same loop gives output the number of the attempt that wrote it, even if the next one never began.

The fence showed a second loss. Every new pool gives out the same ids, such as `4-0-0`. A kept file that an earlier pool had left in the folder made attempt 2 skip the keeping, and as a fence it would have stopped an innocent task. The name now holds the time of the task's acceptance too.

What remains:

- Where the file is a link or cannot be moved, or on NFS, which lacks `RENAME_NOREPLACE`, a stall between two neighbouring calls can still do harm. NFS was not tried.
- An attempt is not fenced if the ten after it all failed to begin, as a list of calls has no loop that counts.
- With `--append` there is no fence, so a stale attempt can add rows.
- If a forced recovery gives a task an attempt number that was overtaken before, that attempt fails with 126 and names the kept file.

### A printed variable passed for an assigned one

A script with the line `echo "SLURM_ARRAY_TASK_ID=" $SLURM_ARRAY_TASK_ID` was taken with no word, though it then picks its step by that empty variable. A search of public scripts showed that this line is common. `${files[SLURM_ARRAY_TASK_ID]}`, a sum with no dollar sign, and a bare use below one with a default got only a warning. All are now refused.

The same check refused scripts that are written to run with no scheduler too: `${ALLOT_ITEM:-$SLURM_ARRAY_TASK_ID}`, a `cd` under a test of `SLURM_JOB_ID` or `PBS_ENVIRONMENT`, a comparison with `""`, and a comment at a line's end. Those are now taken.

### `--grace 0` made tasks fail by a race

The option asks for a prompt cancel, but it now also set the time for leftovers. They get at least 1 s, and these tasks succeeded:

| Task, with `--grace 0` | Before | After |
| --- | --- | --- |
| Python's `multiprocessing.Pool`, by `spawn` | 1 of 15 | 15 of 15 |
| `exec > >(tee log); echo hi` | 3 of 40 | 40 of 40 |

A single try of each had passed, so only the counts showed it.

### Ordinary arguments were refused

`./sim --mode parallel --seed {}`, `--method fd`, `--out runs/parallel`, `-exec` with no `find`, `xargs grep -i` with no braces at all, and `{{.}}` were taken for other tools' syntax. So was `python -m pkg -c conf/{}` for code. A later word that is named `parallel` or `fd` now gets a warning, since it may follow `nice`, and the others pass in silence. With `--placeholder %a`, Slurm's usual `out-%A_%a` kept its `%A` in silence, so that the next job would overwrite the files. That is now warned of.

## What held

| Tried | Outcome |
| --- | --- |
| `multiprocessing` by `spawn` and `forkserver`, joblib, `>(gzip > f)`, a thread that outlives the main one | They succeed, with whole output. |
| `ssh-agent`, a stopped child, a chain that forks for ever, 1,500 sleepers | The task fails and names them. |
| A time limit, a retry and a cancel during the wait | 124, a second attempt, and a trap that ran. |
| Peers paused for 6 s, with a grace of 3 s and a full pipe | It succeeded, and was charged 2.6 s. |
| Its peer stopped or killed during the wait | It ran again. The first output was kept, or with `--append` stood above the second. |
| Borrowers whose leftovers need 4 s of CPU, with a grace of 12 s | The two that were slowed succeeded after 23 s. The third was not slowed, got 2.6 s of CPU on the crowded VM, and failed. |
| A pool of an ordinary user | Leftovers, kept files, `/dev/null` and `/dev/stderr` behave as under root. |
| `Executor` calls that leave joblib's workers, a `Pool`, a `ProcessPoolExecutor` or a `Manager` | They return their values. One that leaves `sleep` fails, as documented. |
| Eleven named jobs that 0.6.0 began, from every source, resumed after the upgrade | Ten went on. The one with `{}` in `--env` was refused as changed, and nothing was sent. |
| Twelve interrupted makes, with grouped and pattern rules, `VPATH`, includes, chains and SIGHUP | Both targets were set aside each time. |
| `.ci/check-examples` | It passes. |
| Five of eight loaded peers drained and then killed, two after a SIGTERM | All 1,520 tasks succeeded, 15 at a later attempt, each with the right file. |
| One of three peers' disks filled and freed eight times under load, and the peer killed twice while it was full | All 965 accepted tasks have one right result. The other 278 requests got 429 or 503. |

## Left as it is

- `ssh-agent COMMAND` looks for its command only every 10 s, so a short one fails at the default grace.
- A leftover that floods a reader stretches its grace, as time behind a reader is not counted. `yes &` took 22 s with a grace of 2 s.
- A script that only prints `$SLURM_SUBMIT_DIR`, or writes it into another script, is refused until `--env` sets it. So is `grep '$SLURM_SUBMIT_DIR'`.
- A line cannot go into a URL with `&`, or a path with brackets or a quote, as in 0.6.0.
- When the five draining peers were killed, the pool cordoned the three that were left for 13 s, until the dead were removed.
