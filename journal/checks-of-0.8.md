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

## What the fixes cost

`./allot bench workloads/NAME.json --json` ran uncut on a machine of 32 cores that did nothing else. The two builds ran in turn, three times each. No run lost a task or repeated a result.

| | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| **`main-job`**, on 145a122d: median start wait, ms | 4.9, 5.0, 4.8 | 5.6, 5.3, 5.1 |
| Its p99, ms | 12.2, 13.9, 11.0 | 13.9, 12.3, 10.8 |
| CPU for a task, ms | 17.1, 17.7, 16.5 | 17.8, 17.4, 17.2 |
| The worst share error, % | 8.7, 8.2, 6.5 | 1.1, 1.1, 1.6 |
| The same, of lanes that are due 20 slots | 8.7, 8.2, 6.5 | 0.5, 0.9, 0.8 |
| **`short-tasks`**, on 54a3c9ba: thousands a second | 86, 103, 100 | 93, 97, 103 |
| CPU for a task, µs | 163, 144, 149 | 160, 164, 147 |
| The worst share error, % | 9.6, 4.5, 5.9 | 2.8, 5.9, 5.1 |

The median start wait rose by about 0.4 ms, and we did not trace which fix costs that. The other differences in speed are within the runs' spread. Six more runs of `main-job`, on 398d9377 and 5e5d9978, had the large lanes within 1.4, 0.3, 0.4, 1.4, 0.9 and 1.3%.

## The black box

The whole set ran on 5e5d9978, with four cores for each scenario, and 137 of 148 passed. Among them are `shares` and `slowed-split`, which had each failed once on 91a3c143. Nine need 13 cores, and did not run. Two failed:

- In `roll`, a healthy peer got SIGKILL, 80 s after its restart. The kernel logged no lack of memory, and the checker had sent no signal. Other tests shared the machine, whose process ids wrap at 32,768, so we suspect a stale id in one of theirs. We read the places where a peer kills, and found no cause. It is unexplained.
- In `hopeless-job`, the status named a peer that had answered late. The machine's other cores were full at the time.

On c8539208, `upgrade`, `upgrade-stopped` and `rolling-restart` passed with 0.7.0 as the earlier release. `roll` passed with two seeds. `hopeless-job` passed with one, and failed with the other as above, while CI ran on the same cores.

## Fault seeds

Of seeds 100001 to 104000, two failed on 23e0645c. One showed [a kept vote](bugs/stopped-peers-kept-votes-that-nothing-counted.md), and one [a fault of the swarm's](bugs/simulated-service-manager-started-twice.md). With both mended, about 4,000 seeds from 200001 passed on 9e7221cb, and seeds 300001 to 303000 on e6f682ff.

## The scripts of the finds

On 5e5d9978, all 93 scripts of `backup`, `calls`, `field`, `files`, `jobs`, `record`, `slurm` and `tools` held once, [some of them adapted](adapted-scripts.patch). On e6f682ff, so did all 41 of `calls`, `levels`, `record`, `rolls` and `seats`.

## The storms, run again

A tester's fault storms ran again on e6f682ff, and six of their rules failed. A model traced each from its record, the manual and the code. One is a new bug, which is open. None comes from the last mends. The checkers were not changed.

**A rerun read as `incomplete` with `missing: 2`, though both its tasks had succeeded.** This is most likely the documented delay, but the record cannot prove it. A home answers a routine settlement before it commits it. If its owner changes just then, the gap stays until the new owner looks for the tasks, [after 5 s](../docs/internals/jobs.md#a-request). Each further owner begins those 5 s again, as in 0.7.0. The rerun was sent as an emptied peer came back, and about 70 epochs followed in 11 s. The job was read only once, 4.0 s after the last of them, and the pool's folders were not kept. In the simulator, an owner that died with the settlement uncommitted gave the same readings of the rerun and its origin. Both succeeded after 5 s, or after 13 s if two more owners died 4 s apart.

**Nine followers failed with "has failed since this task waited for it".** That is [as promised](../docs/files.md): a task gets all of its job's files, "or it fails and says why". Each was sent held, after its job had succeeded. The job was then extended with a task that failed or was cancelled, before the follower's last attempt. The checker allows no such failure. Such a follower is failed and not cancelled, so by reading `job rerun --followers` does not take it, and it needs a rerun of its own.

**A task was `lost`, and the checker had not seen its peer go.** The checker missed the removal, as its last list of peers was from 3 s before. The peer had been killed under the at-most-once task. The logs show that epoch 337 removed it, and the result is dated 0.4 s later.

**A resend got 400, with no ids for its three stored tasks.** Its fourth task had gone to a lane that was since removed, listed again and removed again. A name that is listed again is [a new, empty lane](../docs/lanes.md#removing-a-lane), so that task was new and invalid, and the request stored nothing, as its answer said. The checker excuses such a key, but not the others in its request. One of the three was sent again 0.3 s later, and was a duplicate. The simulator gives the same answers, and the check is as in 0.7.0. So a request gets ids beside an invalid task only if a task that is invalid by now may be stored. [The manual](../docs/http.md#submitting-safely) can be read as if any duplicate were enough.

**An at-most-once task had two attempts.** Its command started once, as promised, and the checker counts attempts. The first peer could not isolate it, as a folder of another pool that it was to hide had just been deleted. So [the task went to another peer](../docs/tasks.md).

**A task started 5 s before its begin time.** This is [the new bug](bugs/wrong-clocks-start-tasks-after-a-power-cut.md). After a power cut, two wrong clocks of five tied with the two right ones that were back.
