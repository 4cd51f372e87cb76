# Trying the Slurm front end

A tester, a model that wrote none of it, used [the front end](slurm-front-end.md) on pools of three and five real peers. They shared one host, whose load was 90 to 200 on 32 cores. Twenty-one small scenarios ran both there and under Debian's Slurm 22.05.8, and their output was compared.

## What was wrong

Each has a test in `allot-slurm/trials/test_habits.py`, which failed before the mend.

| What people do | What happened | Mend |
| --- | --- | --- |
| `scancel -t PENDING`, or `-n train` | It cancelled colleagues' jobs too. | With no id and no `--user`, it takes only the caller's. |
| `--export=NONE`, or `--export=A=1` | `~` was the scratch folder, so whatever was copied there would go with the job. The job could not call `squeue`. | The home, the user and the pool's address and token always pass. |
| `#!/bin/bash -l`, as 8% of scripts begin | Debian's profile replaced `PATH`, and the job ran the machine's other `srun`. | The folder is put back on the line of the first command. |
| `srun --time` inside a job | It was ignored, and the step succeeded. | The step is stopped. |
| `srun a : b` | `a` ran, with the rest as its arguments. | It is refused. |
| `srun --wait`, `--kill-on-invalid-dep=no` | They were ignored in silence. | They get a warning. |

A step's `--signal` was ignored too, by the code. It is now refused, with no test.

For the login shell, two other ways were weighed and not built. `BASH_ENV` is read after the profile, but a profile may set it itself. Exported functions would serve neither `exec srun` nor a program that calls `sbatch`.

We also suspected that a job inherits its sender's GPUs. It inherits the variable only on a peer that has none.

## What held

- **Faults.** Two clients sent arrays, chains and plain jobs for three minutes. One peer of five was killed, one was paused for 20 s, three were paused for 75 s, and one had its connections cut for 25 s. Of 82 calls of `sbatch`, three failed, and none of those ran. 175 jobs and elements completed, and each had reached its last line. Four ran twice, all with `--requeue`. Two were `NODE_FAIL`, and two were cancelled. No follower began behind a job that failed. None of 58 listings lacked a job, or showed an end that later changed. This ran before the deciders became the only scheduler.
- **A trap that exits with 0** gave `TIMEOUT` at a time limit and `CANCELLED` at a cancel. At a peer's orderly stop it gave a second start, or `NODE_FAIL` with `--no-requeue`.
- **Requeues.** Two elements requeued themselves three times each on `--signal`. A trap that requeues on SIGTERM did not undo a cancel.
- **Other users.** Jobs and steps ran under the token's account. Another team could not list, cancel, signal, hold, requeue or follow them with Slurm's commands.
- **`--exclusive` on a full pool**, behind 600 jobs of 3 to 7 s, began within about 8 s from the same lane, and at once from another. For a moment it then ran beside the jobs that it slowed, so it does not promise an empty machine.
- **GPUs**, which were only names, went to one job at a time.

A login script with Windows line ends, `--export=NONE` and `micromamba activate` ran. Conda itself, Lmod and `mpirun` were not tried.

## What stays open

The faults were repeated after the mends, with the deciders, on starved cores. All 91 jobs and elements completed once, and 19 listings were whole. But **two of five failed calls of `sbatch` had a job that ran**. One had warned of that. The other said that its job was cancelled, though it had completed ten seconds before. Only that message was mended, with no test. `sbatch` should look its job up, and succeed if all of it is there.

`.ci/check-slurm` passed whole in 2 minutes at a load of about 150. The outage trial passed twice, and the dead peer's once. On a later commit, at a load of about 190, the quick check failed twice:

- With 25 peers on eight shared cores, round trips took up to 14 s. Three tests could not submit for want of three replicas, and Dask gave no answer.
- In the next run, a test's `srun` lost its peer, which the pool had removed.

We did not separate the load from the commits in between, which include quicker takeovers.

## The trials that were changed after they failed

We killed real Slurm's node daemon and jobs for 45 s, and for an outage its controller too. Real Slurm did the same in each case, so the changes hide no fault of ours.

| Trial | Under real Slurm |
| --- | --- |
| batchtools expects "expired" | Expired. |
| Dask uses `adapt` | With `scale` it had no answer after 300 s. With `adapt` it had the right one. |
| Snakemake is not requeued, and has `--retries=1` | Requeued, it gave an empty output and success. |
| batchtools expects an error in an outage | The same error. |
| Dask's assertion is passed over | None after 45 s, but the same assertion after an outage of 100 s. |

The harness's acceptance of a lost task only decides when the peer is started again. Every tool's answer is still checked.

## The job that never began

We first guessed that Parsl's `--exclusive` waited for an occupied peer. It began in all 16 rounds beside four long jobs on five peers.

The likely cause is Parsl's limit of 10 s for a command. On one crowded core, its `sbatch` took 8.2 s, though all five tools' jobs began within 59 s. So that limit is met long before the trial's 120 s. With `sbatch` delayed by 11 s, Parsl logged the timeout and still answered. With 16 s, it gave up after two blocks, and its work never began. With `cmd_timeout=120` it answered, so the trial and the manual now set that. The first failure left no log, so this shows the same symptom and is no proof.
