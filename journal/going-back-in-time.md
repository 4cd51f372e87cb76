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
