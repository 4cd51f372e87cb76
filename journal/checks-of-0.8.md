# The checks of 0.8.0

## Pools of earlier releases

A model ran these on real peers, on two cores. Four peers of each release were killed, or stopped by SIGTERM, under a stream of submissions. They had about 680 finished tasks, six running ones and over 100 waiting ones, with nested and paused lanes, long output, and a good and a revoked token. From 0.5.0 on they also had followers and a limited job. The pool of 0.7.0 had collected files, a held job that takes them, and a backup.

The same folders were then started on the new build, and these were checked:

1. Every field that the old release had shown of finished tasks, idle jobs, lanes and tokens is the same, as are the output, usage and spending. Unfinished tasks keep their ids, keys and commands.
2. Every accepted task is there, and its resend is a duplicate with the same id.
3. All work runs to its expected end. Each command ran once, but for retries and the interrupted ones, and the two at-most-once tasks ended as `lost`. The charges add up to what was spent.
4. After `allot upgrade finish` and another kill of all peers, everything reads the same. In the stopped pools, the finish came before the waiting tasks ran.
5. For 0.7.0, the collected file can be fetched, and the old backup restores with all its tasks.

| Release | Commit | Tasks, killed | Tasks, stopped | Differences |
| --- | --- | --- | --- | --- |
| 0.7.0 | 6ec30c84 | 1,960 | 1,240 | None |
| 0.6.0 | 620e3e4e | 1,577 | 1,837 | Jobs lack `missing_lanes`, as the changelog of 0.7.0 says. |
| 0.5.0 | 7886c72e | 2,117 | 1,717 | None |
| 0.4.0 | 3b71660 | 2,064 | 1,184 | None |
| 0.3.0 | 93b350c | 2,224 | 1,924 | None |

Each ran once, on 9e09e58a. All five killed pools held again on e6f682ff, which pins the level. Five small mends followed that commit, one of them of the folders of items across an upgrade.

## The manual of 0.7.0

Its blocks of code were taken from 6ec30c84 and run on 9e09e58a, with its own copy of the recipes and the new clients. All but `sim-waits` ran again on e6f682ff. Small scripts stood in for programs such as `render`, paths and hosts were local, and the largest arrays and lists were cut down.

| Pages | Outcome |
| --- | --- |
| The README's first job, and the five recipes | They work. The old `pool.mk` builds too, though the changelog says to copy the new one. |
| The command line, files, preemptible work, Slurm | They work. |
| The Python client, `Executor`, joblib and the Java client | They work. |
| Images | They work with a local layout. |
| Founding a pool over HTTPS, `curl`, lanes, tokens, certificates, cordons, and replacing the key | They work. |
| The audit log | The commands run. A cancel that changes nothing now has no entry, as the changelog says. |
| Workloads | `sim`, `swarm` and `sim-waits` work, on a few seeds and files. |

No block needed an upgrade step. Three failed in one of the runs by the check's own set-up, and passed in the other. In the first, tasks could not write to the shared folder. In the second, the working folder was open to all, so `find` ran under its lane's account, which could not delete a file.

These were not run here: the demo, the archive, the systemd unit, the Ansible play, the benchmarks, a remote registry and its login, S3, and the JSON of a job's parts. Commands that stand only in the manual's sentences and tables were not run either.

## The level

Level 6 is pinned by the changelog's heading, and `format-6.json` is the sample that this code makes. Made afresh on 3ae41356, it had the same bytes.
