# Input that was written for another tool

**The problem.** A model tester sent scripts and lists as users of Slurm and disBatch write them. Each of these succeeded with the wrong work done (public-2, public-6, public-7).

- `sed -n "${SLURM_ARRAY_TASK_ID}p" steps | bash` ran all five steps in each of five tasks.
- `cd $SLURM_SUBMIT_DIR` went to the scratch folder, and the result was deleted with it.
- A `wait` line, a function and `#DISBATCH BARRIER` in a list of commands had no effect.
- `--env RATE=3,SEED=7` set one variable.

**Where the checks are.** They are in `submit`, and not in the pool. A front end for Slurm will send the same scripts, and give their lines and variables a meaning.

## Variables

These options were reasoned about, and only the last was built.

| Option | Outcome |
| --- | --- |
| Set the `SLURM_` variables in every task | submitit, MPI and PyTorch Lightning take them as a sign that Slurm is there, and would call `srun` or read the rest. |
| Set those that the script names | A script that tests `SLURM_JOB_ID` to choose its way would choose the wrong one. |
| Refuse every mention | It breaks `echo "job $SLURM_JOB_ID"` and `${SLURM_CPUS_PER_TASK:-1}`, which do no harm. |
| Only warn | The wrong work is still done. |
| **Refuse an index or a folder that a shell reads with no default, and name the rest** | Chosen. The message gives the `--env` that makes the script run unchanged. |

The first pattern for "has a default" took `sed -n ${SLURM_ARRAY_TASK_ID}p` for the test `-n`. A test of the check found that, and a `[` or `test` must now come first.

## Lists

A `wait` line could be honoured by sending the list as several jobs, each after the last. Then one name would no longer be one job, for resuming, `job wait` or `job logs`. So it is refused, and the message names `--after`. A `wait` with no work below it is still taken, as it is common and does no harm. An `exit` line gets only a warning, since lists that test failures use `exit 1` as a task.

## `--env`

A value may hold commas, so splitting would break `CUDA_VISIBLE_DEVICES=0,1` and `-agentlib:jdwp=transport=dt_socket,server=y`. A name with a comma or a space is refused. A value that goes on with `,NAME=` gets a warning, unless that name is in lower case and the first is not.

**Limits.** Only the text that is sent is read. A script on shared storage, or one that the sent script calls, is not. The lists of names are not complete.

**Tests.** `OtherToolsTest`, and the settings in `JobSourcesTest`.

## What a list of commands may hold

These details held when the manual was shortened for 0.9.0.

Comments are skipped, and a command goes on over as many lines as it does in bash. A syntax error is refused, as is a quote, loop or here-document of over 200 lines. A command that ends in `&` is waited for. Other background work has only the task's grace period, so end such a command with `wait`.

Each command has a shell of its own, and they run in any order. So `submit` refuses a line whose only use is to act on other lines:

- A setting that nothing on its own line uses, such as a `cd`, `source`, variable, function, `trap`, `module load` or `conda activate`. Put it on each line that needs it.
- A `wait` that has more commands after it. Send the list as two jobs, the second after the first.
- A `#DISBATCH` line.

An `exit` line ends only its own task, and `submit` warns of that.
