# Changing a job's limits, naming hosts, and what a kill leaves

**The problem.** Of 999 public job scripts, 35% ask for a day or more, and nobody could extend one that ran. `--exclude` and `--nodelist` were each refused in 2.2%, and Snakemake 9 adds `--exclude` after one lost machine. Nextflow could not retry with more memory, as the peer killed the wrapper that records 137.

Only the chosen options were built. The others were judged by reading.

## A time limit that changes

| Option | Outcome |
| --- | --- |
| Rewrite the stored tasks | Its cost grows with the job, and a task's digest has its limit, so a resend would conflict. |
| Call the worker, as a signal does | It is lost with the call, and a second attempt has the old limit. |
| Put it in each renewal of allowance | It arrives in the end, but seconds late, and costs every renewal. |
| **Keep it in the job's control, and send it in a `Check`** | Controls already outlast owners and restores, and checks are already repeated, also by a new owner. |

Any progress used to count as the answer to a check. One that crossed a lost check would have ended the repeats, so progress now names the limit that it knows.

A trap: a run that passes its limit is not charged for the excess, as that is taken for its peer's stall. With a limit that can be lowered, hours of work would have been free for `--time-limit 1s`. So the worker notes what had run when the limit came.

## A limit on running tasks that changes

A queue's key has the limit that it was sent with, and the control overrides that, as it does the priority. A queue that gains a limit brings its running tasks into the count.

The first version kept the permits that shards already held, in the belief that at most N tasks could start during the call. That was wrong. On a full pool a job holds permits for tasks that wait for slots. On real peers with 20 slots, a limit that was lowered from 100 to 2 let 89 more tasks start in 15 s. Its test had looked only 30 s after each change. A job with no limit had another gap: the issuer heard of one shard's wishes before another's count, and that shard then passed its permits on for 10 s.

| Option | Outcome |
| --- | --- |
| A roll call of all shards before the first grant | It needs the control's number in each report, and one shard that is away stops the job. Not built. |
| Ask for nothing for a second after a change | A slow shard outlasts it. Not built. |
| **Give spare permits back, and recall them** | A shard gives back its own as it takes the change. When running tasks come into the count, the issuer calls the other shards, and answers that the job is overdrawn. Until its next grant a shard reuses no permit, not even for a retry. In the simulator, with 64 running and a limit of 20, the most at any later start fell from 64 to 20. |

The test that draws changes and faults found an older stall. A limited job waits until each of its requests has reached all shards, and the issuer knew that only in memory. If one shard moved and then the issuer did, within 60 s of the request, the sum never came right again, and nothing started for the rest of that minute. The issuer now stores a request as whole.

## Hosts

A host could be a label that every peer gives itself. But a peer with labels is kept for those who need them, and labels cannot exclude. So a shape has the names, and `Shape.fits` is the one place that reads them. There are at most 256, as owners send shapes often.

## A kill for memory

Killing the whole task stays the default, as a script without `set -e` would go on with half its work. `sbatch` asks for `survive_oom`. The result is the same, so such a task can never succeed.

## The line in the output

Only the job's shell knows its file's name, and only the peer knows why it kills.

| Option | Outcome |
| --- | --- |
| The wrapper stays as the script's parent | It would have to pass on every signal, and still could not tell a cancel from a time limit. |
| A helper process in each job | It is killed with the leftovers, as soon as a script exits after its 137. |
| The peer opens the name, or `/proc/PID/fd/2` | Root would write where a user points it. |
| **The peer copies a descriptor that is open for appending** | It can write only where the job could, and does so after the last process has gone. It needs Linux 5.6. |

## Snakemake 9

Snakemake's plug-in looks in `sacct` for a row with its array's own id, and takes that row's state for every element. Slurm gives that id to the last element. Here it would make `scancel $SLURM_JOB_ID` in that element end the whole array, and would let Snakemake take unfinished elements for done. 0.8.0 also documents that each element's id lies below the array's.

The plug-in first looks for an element as `12_3`, which Slurm never prints in that column. So at first `sacct` knew this one query, by its columns and the run's UUID, and answered with such ids ("Show Snakemake 9 each element's state"). Any other tool that looked for the id which `sbatch` had printed still waited for ever.

Now a listing that tells jobs apart only by raw ids has one more line for each array, with its id and the state of its record. That line never starts, so sums of time stay right. Snakemake so hears of an array when all of it has ended, and takes every element for failed if one has. That is coarser than the special case, and safer than on Slurm. Snakemake itself was not run again; the paragraph below is from before.

Snakemake 9.27.2 was run from its source, with plug-in 2.8.2, on four peers with host names of their own. It came through a failure, a kill for memory, a time limit and a dead peer. It retries a rule inside the step as well, so a job that fails once can still succeed. In an array, every element looks for the first one's output, so all fail if that does. Both are its own doing.

## Edge cases of holds and new limits

These details held when the manual was shortened for 0.9.0.

`job hold` keeps a job's waiting tasks from starting, and also its retries and the tasks that it gains later. Running tasks go on. `--hold` holds only the tasks that it sends, and `job release` lifts both kinds of hold. Sending a task again does not hold it again. Held tasks leave their lane's share to others, and count toward its `max_waiting`.

`job set --time-limit 4h` replaces the time limit of its waiting, running and later tasks, up to their lane's limit, and 0 leaves only the lane's. The time counts from each task's start, so one that has had longer ends at once. A warning signal moves with the limit. A worker that is out of reach keeps the old limit until it is back, and a task that was already told to end still ends.

`job set --max-running 20` replaces the job's limit, and 0 lifts it. Tasks that a peer already has go on, and no more start until fewer than 20 run. Tasks that were sent with no limit start in no fixed order.

`job hold`, `job release` and `job set` also act on the job's reruns. A rerun that is made later has its tasks' own priorities and limits, and no hold unless `--followers` brought it along.

A task with `"hold": true` waits until its job is released, and one with `begin_at_ms` until that time. A resend is not compared in these two fields, and changes neither. A job counts its `held` tasks among the `waiting`.

## The protocol of jobs in detail

These details held when the manual was shortened for 0.9.0.

A shard keeps the control in a row even if it has no task of the job, and gives it to each queue that it opens or loads. A request also carries the control to shards that the lane has gained since. A queue that was sent held bears the number of that moment, and only a later release lifts it. A queue with a begin time is listed in a row under that time.

A control also has the job's changed limits. A queue joins or leaves its job's permits as it takes the control, and its shard gives back those that no running task holds. So does a shard whose issuer answers that the job is over its limit. A time limit reaches a worker in a `Check`, with the control's number, and the owner repeats that until the worker's progress names the number.
