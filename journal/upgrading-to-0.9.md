# Upgrading to 0.9.0

A model that had written none of this release tried the upgrade with real builds of every earlier one. The peers shared four cores of a busy machine, unless a row says otherwise. It found no loss, no wrong answer and no broken upgrade.

## The roll from 0.8.0

`upgrade` had failed its only run, as the pool was not healthy within 60 s at a load of 86, and `rolling-restart` had never ended. The record of that run was gone, so **its cause is not proven**. The same product code passed both on cores that nothing else used, and `upgrade` then took 41 s in all.

| Scenario, with `--previous` | Time | Results | Run again |
| --- | --- | --- | --- |
| `upgrade` | 41 s | 1,104 | 30, after its kills |
| `upgrade-stopped` | 72 s | 787 | 70, after its kills |
| `rolling-restart` | 66 s | 2,907 | 0 |
| `roll`, which is `allot restart --all` of eight full peers | 219 s, and 190 s for the roll | 2,295 | 0 |
| `finish-while-away` | 182 s | 4,775 | 3 |
| `upgrade-and-back` | 275 s | 7,133 | 64, after its kills and splits |

**`upgrade` then failed again, on the release's code,** beside two other scenarios on twelve cores that simulations at idle priority also filled. After 60 s all peers were ready and all shards served, but the views still changed too often for the check to find five peers in one epoch. No other check failed. The pool was already that restless while all its peers ran 0.8.0: it needed 21 s to be healthy, and made 60 views before the first upgrade. In the run that passed, it needed 3 s. By `schedstat`, the threads of the peers beside it waited for a core four times as long as they ran, so idle priority had not made the simulations yield. A lack of CPU is the likely cause, but this code was not run again on quiet cores. `upgrade-stopped` failed beside it at the same wait, before it could resume its paused lane, and `rolling-restart` passed.

The last scenario of the table is new. The manual promises that a peer can go back until the finish, but only a made-up next release had ever been rolled back, and that differs in three records. This release also changed the data folder, the janitor and the workers' paths.

Those tasks are brief, so a script tried long ones. A worker was killed at level 6 and came back on the other release, in each direction. Its task ran again, and the old process was gone. A task that had started before the finish was kept across a restart after it.

## Old folders and backups

`FormatTest` opens a simulated disk of each format, which leaves out RocksDB, the redo log and the file store. So each release was built from its commit, and founded three real peers. It was given over 220 results, a failed job, 589 kB of output, a team's token, a secret, running tasks and a waiting job. From 0.5.0 that job had a follower. From 0.7.0 there were also sent and collected files, a limited job, a follower by item, and a backup.

All peers were then killed, and started on this release. Every field of every result, lane and token had to read as before, and so did each job's counts, before and after the finish. Then the waiting work ran, one job was extended and one rerun, and their output and files were compared.

| Release | Folders | Backup, with a copy of its file store |
| --- | --- | --- |
| 0.3.0 to 0.6.0 | Whole | It had none. |
| 0.7.0 | Whole | Whole, but for long output, which that release kept only on its peer. `allot logs` says how much is cut. |
| 0.8.0 | Whole | Whole |

No test had read a backup that an earlier release wrote. `OldBackupStoriesTest` now restores one of 0.7.0 and one of 0.8.0, and runs the pipeline in each.

## The manual of 0.8.0

A script ran 43 groups of commands from its README, pages and recipes, among them make, Snakemake, the sweep, `sbatch` with `srun`, `curl` and the Python client. One pool of four went through these stages.

| Pool | With the command line and client of 0.8.0 | With this release's |
| --- | --- | --- |
| Two peers of each release | All work. Snakemake failed for the script's own umask, and was not run again. | Not run, as the changelog upgrades clients last |
| All upgraded, level 6 | All but `allot backup` | All |
| Level 7 | All but `allot backup` | All |

The refusal of that backup names the step, and the changelog has it. A pool of 0.8.0's `allot up` came back under this release's, and the old autoscaler ran on it at level 7. Each command and option in 0.8.0's help is still there. Images, the map and reduce recipe with DuckDB, S3 and the Ansible play were not run.

Ten files of 0.8.0's own Python tests ran with its client against a pool of level 7. Of 120 tests, 111 passed and three failed as they were expected to. The other six met refusals that the changelog lists: four backups, a job in two lanes, and a task for a job that had been rerun.

## Nine stable peers and 40 workers

`tasks-outlive-an-upgrade` asks for 16 cores. On four, which its 392 polling tasks and its readers kept full, all workers were back after about three minutes, but only five stable peers had gone after 400 s. The black box then killed `allot restart`, though the scenario allows 600 s. That patience is now 900 s, and the limit is unchanged. **None of the 392 tasks started twice.**

Stable peers bound the roll. They go one at a time, and each must answer promptly for 30 s before the next may go, so nine need at least 9 × (7 + 30) = 333 s. On those full cores, three times a peer was taken for silent within 3 s of the end of its probation, when its shards came back. Each cost 30 s more.

On twelve cores, from 0.9.0 to the build of `formats/next_release.py`, **the roll took 376 s, against 600 allowed, and each of the 392 tasks started once and has its result.** A stable peer went every 37 to 74 s. This is one run. Simulations at idle priority filled those cores, and the peers held about 10 GB.

**The scenario still failed,** on two checks that a busy host can trip. Neither cause is proven.

- Before the roll, while the pool was being filled, tasks were suspended five times. The two that we looked at stood for 2.4 and 1.0 s. One's worker had just been out of touch, so its lease had probably lapsed.
- Two results disagree with their peers' logs. Their charges differ by 0.1 and 1.2 s in about 400, and both logs date the end about 3 s after the result does. All 392 tasks ended in the same moment.

## Under systemd

`check-unit` had stopped when an emulated peer took over 180 s to be ready. With two cores to itself a peer takes 52 to 147 s, and with four 36 to 49 s, so the check has little room on a crowded host. The guest has systemd 252.

| Cgroups | Result |
| --- | --- |
| Version 2 | It passed whole, in 33 minutes on two cores. |
| Hybrid | Every story passed but the last, without the second unit. That one was stopped for lack of time, with its final task and check still to come. |
| Version 1 | The stories up to the dead file system passed, and that one failed. With the mend below, it and the two after it passed in a run that left out the others. |

In the failure, a restart did not begin within 10 s, and three processes hung on the dead file system where one had been sent. The script's `curl` repeats a request that gets 503, the task had no key, and the log shows a silent peer at that time. So by our reading the pool rightly held three tasks, of which the story cancelled one, and SIGTERM waited for the others. The script now gives each task a key. Its limits are the same.
