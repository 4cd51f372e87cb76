# What 0.5.0 stored is not always recognised on a resend (keeper-2)

**Open.**

**Found by.** A model tester of the operator's tools, on real peers.

**How it shows.** `submit --job NAME -- COMMAND` ran under 0.5.0. The same line after the upgrade runs it once more. Under 0.5.0 it ran again each time.

**Cause.** 0.5.0 gave the task a random key. `SoleTask` derives a key from the task, and the pool finds only tasks of data format 4 by their digests.

| Option, only reasoned about | Why not |
| --- | --- |
| List the job, and compare each random key | Every single task would list its job for ever after, which reads a busy lane's results and needs all its shards. |
| Index the old keys at the upgrade | It rewrites every shard for a week's results. |

**A like case, mended.** A task that 0.5.0 took with over 10,000 variables, or too large to launch, got 400 on a resend and not `duplicate`. Those limits now apply only to a task that its shard lacks, as a lane's time limit does (`OversizedTaskStoriesTest`). So a new one that comes beside a resend, or in a job that is resumed, is refused without keeping the other tasks out.

**Test.** `JobEndingsTest.aSingleTaskThatHasARandomKeyIsNotAddedAgain`, an expected failure.
