# Trying sealed jobs

A model that had not written the seal used it on real peers, and read the tests that came with it.

## Found and mended

| What happened | Cause | Test |
| --- | --- | --- |
| Five keyless tasks met a full lane and all ran, but their job stayed `incomplete` with 8 missing. | Both clients redrew keys without `-again-`, and a later call drew fresh ones. | `JobPartsTest`, `test_real_pool.py` |
| A sender whose job was cancelled was told for ever that the lane was full. | A settlement that came after the cancel took it back at the job's home, but not at the shards. | `SealStoriesTest` |
| A request that extended and followed a job met a full lane, and its retry got `conflict`. | The job was sealed as the request began, though it left no gap. Now its settlement seals. | `SealStoriesTest` |
| A client's open part in one lane would make its request for that name in another lane invalid. | Parts were taken up by name alone. | `JobPartsTest` |
| A cancelled, half-sent job said to rerun it, and the rerun said to send it again. | The messages. Closing it works. | |

The first idea was to link a key only when the pool lists its gap. A client cannot know that: if a settlement is lost, the home lists tasks whose refusal was meant to leave no trace. So every redrawn key of a job's task is linked. From level 7 a refused retry no longer counts by itself, as its first gap cannot have gone to a twin. Otherwise each task that a full lane refused would have left an empty job.

## What held

- Scripts that ran twice, and a shell loop beside a follower.
- A cancel during 150,000 tasks from each client, and 400,000 from the command line. Each sender ended with `conflict`.
- `sbatch` with each kind of dependency, `scancel` of a job and of an element, and `scontrol requeue`.
- 404 jobs whose followers raced keyless extensions, while one of four peers was killed 9 times. 3,038 tasks were stored and 2,386 refused for a seal. No follower started early, and each job ended with exactly the tasks that its sender had ids for.
- A roll from 0.8.0 with jobs in two lanes, which were released and rerun afterwards, and a half-sent job, whose follower waited for the rest.

## The stories that run at level 6

Each was played at level 7 to see why it fails. Most meet one of the new refusals. Those with keyless resends expect a match by content, and find the job incomplete. Those of cycles, of identical retries and of a forgotten cancel also covered what is still legal, so they now have twins at level 7.

## What stays

- A client of 0.8.0 that is refused keyless tasks of a job leaves it `incomplete` until `allot job close`. So does a keyless HTTP request whose peer dies, since its sender never learns the keys.
- A follower from level 6 sets no seal, and a job that was cancelled at level 6 takes new tasks.
- A sealed job cannot take again the tasks that a recovery lost. It is `unknown` either way.
