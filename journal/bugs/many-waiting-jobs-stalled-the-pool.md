# Jobs that waited for many others stalled the pool (shares-7)

**Found by.** A model tester of fairness.

**How it showed.** Ten teams each sent 400 jobs that waited for a different 100 of 500. Every peer's loop took a whole core, and another lane's tasks
were refused.

**Cause.** Each list of names had its own questions to every shard, so a job was read once for each list that named it, and all held questions were
walked four times a second.

**Fix.** `JobLookout` lets a shard hold questions about 200 names. All further lists share one poll, which has each job once and rests 10 ms for each,
from 0.25 to 30 s. That rest is the cost: such tasks start or are cancelled that much later. Watching only one unfinished job of each list would have
missed failures of the others.

**Test.** `AfterStoriesTest.manyListsOfAwaitedJobsShareTheirQuestions`.
