# A Slurm front end

## The problem

A team that moved from Slurm had to rewrite its scripts, and lost every tool that calls `sbatch`. A trial of 57 lines had run six such tools, but only when nothing failed. Of 999 public job scripts, 66% call `module`, 40% read a `SLURM_` variable and 20% call `srun`.

## Where the state lives

`squeue` shows a job's name, user, partition and limits, and a result in the pool kept none of those. These options were weighed, and only the last was built:

| Option | Why not, or why |
| --- | --- |
| Files on the login machine | A second login machine, or a job, would see another cluster. |
| Packing them into the job's name | It has 200 characters, and people read it. |
| Fields in the job's record | A listing of tasks would need a second call for each job. |
| Tags on each task, and the job's id beside them | One listing gives whole lines. It costs about 300 bytes for each task. |

The pool also gained `ALLOT_JOB_ID`, a warning signal, signals to running tasks, requeues and exclusive tasks. `max_running` was already an array's `%N`. Output names need no feature of the pool: they hold the host and padded numbers as well as the id, so a dozen lines of bash open them on the peer, and then become the user's script. The price is that the pool's protection of an earlier attempt's output file does not apply, as it does not under Slurm.

Scripts name files by `SLURM_JOB_ID`, so each element of an array needs its own. The array's id would make `%j` overwrite output, and `21_3` is no number. It is therefore a 1, the job's id and the index, which leads back to the element with no table.

## Signals and steps

Slurm sends a signal to the batch script, or to the steps, or to both. Sending it to all would kill a script that has no trap. A dispatching parent could not tell the first two apart. So the pool signals the processes that were started with a given variable, and only ranks have `SLURM_STEP_ID`.

A JVM that stayed as `srun` would count against `--mem`, and uses SIGUSR2 itself, which is submitit's warning. So inside a job, Java only prints the step's shell code.

submitit resumes from a checkpoint by `scontrol requeue`. The promise is that a task starts again only if it asked to, so that needs `requeueable`. The stopped attempt is charged, or a task could run for free by requeueing itself.

Options are read by our own getopt. picocli abbreviates by chunks of a name and not by its start, and the many options that are only refused or ignored fit in a table of words.

## Comparing with Slurm

`allot-slurm/trials/with-slurm` runs Debian's Slurm 22.05.8 in namespaces, and `session` makes some 55 calls. CI requires allot to print what Slurm printed, with the same exit codes. Standard error is not compared. Slurm surprised us in these ways:

- `sbatch` exits with 255 for a bad `--time`, but with 1 for `-c 0`.
- `scancel` of an unknown job succeeds in silence. `squeue -j` fails for one unknown job, and not for two.
- `sbatch --wait` gives 1 for a job that a signal killed, and `sacct` calls that job `FAILED` but its script `CANCELLED`.

We differ on purpose in accepting Windows line ends, making missing output folders, and refusing a dependency on an unknown job, which Slurm accepted.

## What the tools showed

All five passed a success, a failure, a cancel and a time limit at the first try. We had guessed that Slurm's default, to start a job again when its machine dies, would carry all five through a dead peer. It carried two.

| Tool | After its peer was killed | What we did |
| --- | --- | --- |
| submitit, Parsl | The right answer. | |
| Snakemake 7.21 | **An empty output, and success.** The second attempt found the file, and said "Nothing to be done". | Its jobs are not requeued by default. They end as `NODE_FAIL`, and `--retries` works. |
| dask-jobqueue | It waited without end. Dask had cancelled the restarted job before its worker was back. | The trial uses `adapt`, and the manual says so. |
| batchtools | "Expired", as a job deletes its own description when it starts. | The trial expects that error. |

Under real Slurm, `scontrol requeue` of the Snakemake job gave the right answer, but that sends SIGTERM first. We did not kill a Slurm node. Making no job requeue by default was the other choice, and would have failed submitit's jobs, and any script that counts on Slurm's default.

Our Snakemake profile stays. It locks outputs against a try on a stalled peer, and waits through an outage. `--slurm` does neither, and looks at its jobs every 33 s.

Reading their source showed that batchtools and Snakemake join the streams of `sbatch`, and take the fourth and the last word for the id. A warning before the usual line breaks one, and a warning after it breaks both. So when both streams are one pipe, warnings go inside that line, and the id is repeated at its end.

## Listings

The first `sacct` read every user's results, and stopped after 1,000 in a row that were too old. A slow shard could have made that lose jobs, as a late page is not in order. The shards now take `tag` and `finished_since_ms`. The first way was not timed.

## Timings

Three peers and the commands of a checkout shared two cores of a host whose load was about 90 on 32 cores, so these are poor cases. The first column has medians of seven runs, from `allot-slurm/trials/timings --small`. The second has two single runs each, whose lines were counted. Slurm's own commands were not timed.

| Command | 10 jobs | 1,000 elements ended, and 20,000 held |
| --- | --- | --- |
| `sbatch` | 380 ms, and 865 at worst | 414 and 345 ms |
| `squeue` | 334 ms | 3.1 and 3.2 s |
| `squeue -u`, for a user with no job | 276 ms | 1.4 and 1.5 s |
| `sacct` | 247 ms | 3.0 and 3.8 s |
| `sacct -j` | 302 ms | 308 and 463 ms |

Sending the 20,000 took 11 s, as each element carries its own copy of the script and variables. Running the 1,000 took 21 s. Listings read every waiting element only to fold them into one line, so that is where the headroom is: a shard could answer for a whole queue at once.

## The outage trial did not pass at first

It kills every peer for 45 s. In one run submitit, Parsl and Snakemake gave the right answer, and batchtools an error. Dask failed an assertion of its own while closing its cluster, probably over a job whose `sbatch` had failed, and the trial now passes over that. In the next run, beside a second pool on the overloaded host, one tool's job had not begun after 120 s, before any peer was killed. [A later trial](trying-slurm.md) found the likely cause.
