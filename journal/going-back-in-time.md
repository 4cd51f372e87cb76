# One check for every way of going back in time

Restores had `RestoreChecks`, and forced recoveries had a weaker recount by letters. Model testers found wrong answers and hangs between them. Stories that take one shard back in three ways showed that nearly every bug of a refill was also one of a forced recovery: 17 of their first 25 cases failed.

| Option | Result |
| --- | --- |
| Have shards post what they hold, by the letters of level 5 | Not built. Letters come in any order, so they cannot lower a tally, and a home cannot tell when it has them all. |
| Run the checks at every era, and hold a lane until all its shards answer | Not built. A lane would take no job while any shard waited for its disks, and a story demands that it does. |
| Check without the waiting shards, allow reads, and hold only the letters | Built, and wrong. In a story, a follower of a job that read as succeeded started at once, with no letter. |
| The same, but also hold the reads of records | Chosen. Tasks are taken meanwhile, and nothing is judged. |

A home does not know which shards were forced, so it compares with all. It may itself be healthy and have requests under way. So gaps explain extra tasks unless it was restored, and it asks again if a request settles while it waits.

A record has only the number of tasks that its rerun repeats. Comparing counts is not enough, as a quick task can fail anew before its shard is asked. So each shard also says whether any of the job's tasks has failed in this era.

**Costs.**

- While one of a lane's shards waits for its disks after another was forced, its jobs cannot be followed or changed. Letters between two shards keep their order, so followers in other lanes may wait too.
- A mended job can read as failed if a task of it fails between the start of the era and its check. Another rerun mends it.
- A whole job of several lanes may read as `unknown` after a forced recovery, as it already could after a restore.

**The fault swarm** draws no restores, as `CommitCheck` cannot follow a shard back. `LostWritesStoriesTest.whateverWasForgottenEveryJobEndsAndOnlyWholeOnesSucceed` draws requests, holds and failures around each kind of loss instead. `-DlostWrites.seeds=N` runs more seeds.

`RestoreSwarmTest` is a swarm of its own for whole restores. It draws jobs with failures, holds, followers, two lanes and at-most-once tasks during a backup, and faults on both sides. It catches the old code's two gaps when they are planted again: a job that gets no record, and a record that is not compared with its shards. Seeds 1 to 250 passed. Its first version raised false alarms, as it closed incomplete jobs by hand and then expected them to be whole. It now sends them again.

We also ran 150 seeds of each seeded story of `BackupStoriesTest`, and 90 of the one above. One failed, and showed [a follower that waited for ever](bugs/restored-follower-waited-for-ever.md).

## What a restore keeps, and the date

These details held when the manual was shortened for 0.9.0.

Results, usage, charges and tokens bear the pool's date. Each stable peer compares its clock with its neighbours', and a worker-only peer takes the date from the stable peers that watch it. The date moves only if most of those clocks say so, and a peer uses its own clock only while that is within 2 s of the date. So a few wrong clocks change nothing, and neither does a tie. The clock of a peer that has gone counts for ten more minutes. If most are wrong, work is filed under their date, but nothing is deleted early.

| Command | What else to know |
| --- | --- |
| `recover --all-shards` | It first waits up to half a minute for each shard to serve or to say what it waits for, and fails if any does neither. From level 6 it also refuses a shard if the peer with its best copy has gone down since the shard began to wait. Start that peer, or forget its disk. The id of a lost task is never given to another. A shard that goes on from an old disk acts as one restored from that moment, so its waiting at-most-once tasks end as `lost`. Until all of a lane's shards serve, its jobs cannot be followed or changed, and followers in lanes that share those shards may wait too. |

| At the backup | After the restore |
| --- | --- |
| A task was unfinished | It runs, though it may have run or been cancelled since. From level 6, a cancel stands if another of the lane's shards still has its copy. One that may run at most once ends as `lost` when its turn comes. |
| A task finished while the backup ran | It may run again. Followers that have not started wait again. Those of a job that was extended after its end may not. |
| A job was being sent while the backup ran | If any of it is missing, it is `unknown`, and its followers are cancelled, or it is `incomplete` until you send it again or close it. |
| A job was rerun while the backup ran | If the tasks that had failed run again, the rerun no longer stands for them. Rerun the job again if it fails. |

If the peers have no file store, or a third pool's, the command restores the rest and says so. `--without-files` does that while the store is away. `allot restore pool.backup --only-files` adds the files later, and also mends the store of a running pool. If some of a backup's files are damaged, those two commands restore all the rest.

3. Run `allot restore pool.backup --shard N,M` with all the others, and then again with `--yes`. If it is interrupted, run it again, or give a shard up with `allot recover --shard N --yes`. A shard that turns out to have a copy keeps that. The command then refills the others, names that one, and fails.

Those shards return to the backup as the table above says, and a job that has lost tasks with them is `unknown`. Its other tasks still run, and can be held, released or cancelled. Runs that began after the backup are stopped. The allowance that they held is written off.

A copy that is started without step 3 does nothing, and its log and status say so. If it is the folder's latest state, or the other peers go on with their own folders, run `allot folder moved DIR`, and it catches up with them. A peer knows a copy by a file's birth time, so it cannot see every one.

In a new pool, each shard is minted what those show as spent or held, and a first three rounds. A shard that is refilled in a running pool takes its other counters from the mint and the other shards. All that they show it to have received counts as spent. The part that the backup does not charge to a lane goes to `(removed)`, and what its lanes and claims held is minted anew. The audit gives that part as `written_off_ms`, since it may never have been spent.

## The protocol of jobs in detail

These details held when the manual was shortened for 0.9.0.

A restore, a refill and a forced recovery each begin an era. Every queue then follows its jobs again, and `RestoreChecks` at every home takes each lane through two steps. Until then, the lane's records give no verdict.

1. It lists the jobs of which any shard has tasks or results. One with no record gets a damaged record under its old id.
2. It asks the shards and the siblings' homes about each record, and `RecordRepair` compares the answers.

| It finds | The record |
| --- | --- |
| As many tasks as it knows | Takes the new tallies, which may be lower, as tasks whose results were forgotten run again. |
| Fewer tasks, or more than its gaps explain | Is damaged. |
| A sibling that is missing within the retention, or has another sum of their joint requests | Is damaged. |
| A later control | Takes it. |
| Failures that may not be those which its rerun repeats | Is no longer mended. |

A resend that finds its key under another job id also shows damage. A damaged job reads as `unknown`, or as `failed` if a task of it has failed.

A shard that has itself gone back starts none of a lane's tasks until it has read its jobs' controls from the lane's other shards. A control that names a later cancel cancels the shard's older queues.

A queue whose wait was met before the era shuts its gate, and asks once more. It opens when the job is over, has no record or was extended after its end at level 6, and is cancelled only if a job that had to succeed has failed. A damaged job need only be over on the shards that have gone back. Items that had succeeded are asked for again too.

If a shard still waits for its disks, the lane is checked without it and takes tasks. Verdicts wait for a second check with that shard. A shard that is being refilled is left out, as its end begins another era.
