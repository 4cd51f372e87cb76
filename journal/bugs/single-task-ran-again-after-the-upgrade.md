# What 0.5.0 stored is not always recognised on a resend (keeper-2)

**Partly open.**

**Found by.** A model tester of the operator's tools, on real peers.

**How it showed.** `submit --job NAME -- COMMAND` ran under 0.5.0. The same line after the upgrade ran it once more. Under 0.5.0 it ran again each time.

**Cause.** 0.5.0 gave the task a random key. `SoleTask` derives a key from the task, and the pool finds only tasks of data format 4 by their digests.

**Fix.** The [search for a sibling](single-task-ran-again-after-a-sibling-expired.md), which has the cost, also compares the job's random keys. So a task that was given a UUID as its key counts as the same task too.

**What is left.** A job of over 1,000 tasks is not searched until it is half a retention old. Nothing tells the command line that a job is from 0.5.0, so each single task of every large job would list all the others for ever after. Indexing the old keys at the upgrade would rewrite every shard for a week's results, and was not tried.

**A like case, mended.** A task that 0.5.0 took with over 10,000 variables, or too large to launch, got 400 on a resend and not `duplicate`. Those limits now apply only to a task that its shard lacks, as a lane's time limit does (`OversizedTaskStoriesTest`). So a new one that comes beside a resend, or in a job that is resumed, is refused without keeping the other tasks out.

**Test.** `JobEndingsTest.aSingleTaskThatHasARandomKeyIsNotAddedAgain`. `norIsItInALargeJob` is expected to fail.
