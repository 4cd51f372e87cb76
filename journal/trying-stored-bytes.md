# Trying to break backups, kept files and stored output

A model that had written none of this code used it on three to five real peers, with a folder or a stand-in for S3 on loopback as the store.

## What it found

| Find | How it showed | Mend |
| --- | --- | --- |
| A job that is extended for ever filled its lane's quota | 38 of 100 tasks failed. | [Its rows go if nothing follows it.](expired-results-leave-rows.md#a-job-that-never-ends) |
| Backups replaced each other | Four began together in one folder, two of them without files. All said that they were saved, and one file was left. | A name has a random part. |
| One damaged object spoiled a whole backup | Even `restore --without-files` refused it, so its tasks and results were lost too. | That option checks no object, and `--only-files` puts all sound ones before it fails. |
| One object that the store had lost stopped all backups with files | It lasted until the result expired, as a collected file cannot be sent again. | `--skip-lost`. The default still fails, as the new backup might replace the last that has the object. |
| A client of 0.8.0 got no files, and no word of it | It exited with 0. | [It is refused.](backups-hold-files.md#backups-of-080) |
| A restore did not say that its backup had no files | A folder stands for its newest, which may be such a one. | It says so. |
| An earlier attempt's empty stream was left out | After a restore, `allot logs --attempt 1` failed. | Only the last attempt's empty stream is taken for lost. |
| A slow store held the slots of tasks that print | 18 tasks took 17 s to start. | [They are suspended.](where-output-is.md#what-it-costs) |

## What held

- After all disks and the store were destroyed, each attempt of 15 odd tasks read as before: streams of 8 MiB, a byte more and 23 MB, bytes that are no text, retries, a time limit and a cancel. A stand-in set and a sent image came back too.
- A pool rolled from 0.8.0 under load, finished its upgrade while the store was away, and had a peer killed with copies owed. All 211 outputs reached the store, and were whole after a restore.
- A store that refused writes by turns got each owed copy, and a backup made while it refused had the output from the peers.
- With 200 outputs on a peer that was paused, and then dead, backups ended and named what they lacked.
- A backup of 0.7.0 restored beside its store, and its follower got its files. A cut file was refused.
- Followers that came just before or after their job's first result expired were either refused, or got their files after a crash and a restore.
- Slurm's commands bore closed streams. With a closed output `sbatch` exits with 1, though it has sent its job.

## The tests that had changed

Each removed test of output has a successor that is as strict. Those of the holds went with the holds. One test of old items had been broken by the end of level 5, and now makes its old set itself.

## Not tried

Rows of over 4 MiB with a failover, and a refill with files, were only read.
