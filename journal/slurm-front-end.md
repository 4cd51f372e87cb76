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

## Edge cases of options and commands

These details held when the manual was shortened for 0.9.0.

Run `allot slurm install` again after an upgrade. The commands find the pool as `allot` does, by `ALLOT_URL` and `ALLOT_TOKEN`, or else they use the pool of `allot up`. As under Slurm, a pool of several machines needs your folders on a shared file system, and your token needs your Unix account. For a job to call these commands, their folder must have the same path on the peers, and so must allot for all but `srun`. A script that replaces `PATH`, as `source /etc/profile` does on Debian, finds them only in a standard folder such as `/usr/local/bin`.

| Option | Meaning here |
| --- | --- |
| `--partition`, `--constraint` | The `--label`s of peers. The partition `all` has every peer. Of alternatives such as `a,b` or `a\|b`, a job takes the first that some peer can meet. |
| `--mem`, `--mem-per-cpu`, `--mem-per-gpu` | Its memory limit. There the kernel kills one process, the script goes on, and the job ends as `OUT_OF_MEMORY`. |
| `--nodelist`, `--exclude` | Machines, by the names in `sinfo`. With `--nodes=1`, a job takes any one of its list. An unknown name is refused in the first, and ignored in the second. |
| `--propagate` | A job gets your soft `ulimit`s, or those that this option names, up to its peer's hard limits. |
| `--gres`, `--gpus`, `--gpus-per-node`, `--gpus-per-task` | Devices. In `gpu:a100:2`, `a100` is a label. A part of a GPU is refused. To share one, its peer lists `--device shard=0a,0b`, and the script asks for `--gres=shard:1` and sets `CUDA_VISIBLE_DEVICES` itself. |
| `--time` | Its time limit, of up to 30 days. SIGKILL comes 30 s after SIGTERM. |
| `--array` | Indexes go up to 999,999. With `%N`, elements start in order. A large array is held until all of it is sent. |
| `--dependency` | `afterok`, `afterany`, `afternotok`, `aftercorr` and `singleton`, with up to 100 jobs for each. A job that is no array may name one element, with `afterok`. A job whose dependency can never be met is cancelled, and one that names an unknown job is refused. `aftercorr` on a job that is no array means `afterok`. If `singleton` jobs are sent at once, `sacct` also lists cancelled copies that never ran. |
| `--output`, `--error` | As in Slurm, but the script writes through a pipe, so `echo >/dev/stderr` empties nothing, and the job fails if its output cannot be written. Missing folders are made, but a `~` or `$NAME` in a folder is refused, as nothing expands it. When a job starts again, its earlier output moves to a hidden file `.allot-*.attempt-N` beside it. That does not apply to a file that is appended to, a step's file, or one that an array's elements share. |
| `--export` | By default a job gets your variables, and exported functions such as `module`. It always gets `HOME`, `USER`, `LOGNAME`, `SHELL` and the pool's address. Unless you say `NONE`, it also gets a token of its own, with which it can call `sbatch` or `scontrol`. `NONE,ALLOT_TOKEN` sends just that, and `ALL,ALLOT_TOKEN=` keeps just that back. Peers encrypt the variables that look like secrets. |

In every command, a variable that stands for an option is treated as that option. So `SCANCEL_STATE` narrows `scancel`, `SQUEUE_USERS` narrows `squeue`, and `SLURM_TASK_PROLOG` is refused.

A script that was saved with Windows line ends runs as if it had Unix ones. One that mixes them is refused, as is an `#SBATCH` line that is not UTF-8. An `#SBATCH` line after the first command is not read, and gets a warning.

- Steps take turns at the job's CPUs and GPUs, unless they have `--overlap`. A step inherits the job's `--gpus` and `--gpus-per-node`, and `--gres=none` gives it none. Steps share the job's memory, whatever their `--mem`.
- A rank gets the variables, folder, umask and soft limits of `srun`, but no other open file than its three streams. A step has up to 1,024 ranks. With several, `srun` reads its input for them, whether they use it or not.
- Ranks write to pipes, and with several ranks or `--label` their lines of up to 4 KiB arrive whole. A step fails if its output cannot be written.
- Signals, `--kill-on-bad-exit` and `--time` reach the ranks' children too. What the ranks leave running is killed about 2 s after the last one ends. A step's `--time` is not extended while the job is slowed. `scancel` takes no single step, so signal its `srun`.
- A new job takes its input with it, so `srun` first reads a file or pipe to its end, which must come within 256 KiB. Give `--input=none` if the pipe stays open and idle, as under `ssh HOST srun ...`. A terminal is not read.

All three enter the job as `allot exec` does, so such a step ends if its connection breaks. A job that `salloc` or `srun --pty` holds never starts again, and ends a minute after that command has gone.

Formats and exit codes follow Slurm 22.05, and `--help` lists each command's options. While a part of the pool is out of reach, a command tries for 30 s and then fails. It never shows a job as missing or unknown for that reason. If the pool may have stored its job, `sbatch` or `srun` waits for as long as it takes to find out. `sbatch --wait` and `srun` also wait for their job through any outage.

| Command | Differences |
| --- | --- |
| `squeue`, `sacct` | They show the lanes that your token sees, with the jobs of `allot submit` too, unless you ask for a user's. They give the CPUs that a job asked for, and no start estimates. Without `-j` they read every waiting task, which takes seconds for tens of thousands. `sacct` reaches as far back as results are kept, and lists up to 64 steps of a job, each with the job's `MaxRSS`. A running job's steps are listed only with `-j`, and for up to 32 jobs. It widens a column that would cut an account or a raw id. With `JobIDRaw` and no `JobID`, an array has one more line, with its own id and the state of the whole. A job that the pool has suspended shows as `RUNNING`. Rarer fields, such as `Eligible` and `Group`, are refused. |
| `sstat`, `seff` | A job is metered as a whole, so `sstat` shows the job's figures for `JOB.batch` and for any running step that you name. `seff` also serves a running job. |
| `scancel` | It waits for running jobs to end, for up to their 30 s, and cannot name a step. Without an id or `--user`, it takes only your own jobs. With either, a token may cancel any job of its lanes, as a user's name is only a label. Each filter takes one value, and another cluster's name is refused. |
| `scontrol` | It has `show job`, `node`, `partition` and `hostnames`, `hold`, `release`, `requeue` for a running job, and `update` of `Nice`, `TimeLimit` and `ArrayTaskThrottle`. Anyone in the lane may raise a time limit, up to the lane's. An array is changed as a whole. |
| `sinfo` | A machine's CPUs are those of the Slurm jobs that your token sees there. The rest of the pool's use is spread evenly over the free slots. Memory is not shown. |
| `sacctmgr` | It only lists your lanes, as accounts. |

Job ids are unique, but do not rise in order. An array's element is `21_3` as usual. Its own `SLURM_JOB_ID` is a unique number below the array's, and every command takes that too. In a pool that is still at level 5, it has 16 digits.

Ids jump ahead whenever a shard may have forgotten some that it gave. After a restore, or several restarts of the whole pool, they are too large for a seed of 32 bits, unless the operator has said where they go on. `cksum <<<$SLURM_JOB_ID` always gives a number of 32 bits.

A job that is killed for memory, for time or by a cancel gets a last line in its error file, on Linux 5.6 and later. `scontrol show job` gives its `AllotTask`, with which `allot why` says why it waits, and `allot task` and `allot logs` say why it failed, even before it could open its output. There is no `scrontab`.

| Tool | Version tried | When a job's peer dies |
| --- | --- | --- |
| Snakemake, with `--slurm` | 7.21.0 | The job fails, and `--retries` runs it again. `sbatch` does not requeue it, as it would then take its half-written output for finished. |
| Nextflow | 24.10.0 | The task fails with no exit code, which nf-core's rule does not retry. `errorStrategy 'retry'` does. |
| R's batchtools | 0.9.16 | The job counts as expired. `waitForJobs` also stops with an error if the pool is away for over 30 s. |

`sbatch` does not requeue the jobs of `snakemake --cluster` or `--cluster-sync` either. Prefer `--cluster-sync 'sbatch --wait'`, as plain `--cluster` never learns that a job was killed or lost, and waits for ever.

Snakemake 9.27 runs too, with its Slurm plug-in 2.8.2 and with `--slurm-array-jobs`, though that check does not try it. It excludes a machine once that has lost a job, so a pool of one machine then refuses its jobs.

- It reads no `#SBATCH` line and sets no `SLURM_` variable, and says so. It refuses shell code that reads the array's index or the submitter's folder with no default, as that would do the wrong work and succeed. The lines and variables of PBS, LSF, Grid Engine and some others are treated alike.
