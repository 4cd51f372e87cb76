# Two jobs waited for each other for ever (leads-10, K24)

**Found by.** It was known, and a model tester of suspected bugs showed it in 20 of 20 pairs.

**How it showed.** Two requests at one moment each gave a job a task that waits for the other job.

**Cause.** The check for cycles ran only before the tasks were stored.

**Fix.** A new wait of an existing job is marked in its queue's `Gate`. The shard follows the waits from such a queue after 2 s, and then every 15 s,
and cancels its tasks if two walks find the same cycle with the same counts. One walk could join waits that never existed together. A second check by
the sending peer would die with that peer, and walking from every queue would cost a chain of jobs the square of its length. A cycle that 0.5.0 stored
has no mark.

**Test.** `AfterStoriesTest.jobsThatComeToWaitForEachOtherAtOneMomentEndWithTheReason`.
