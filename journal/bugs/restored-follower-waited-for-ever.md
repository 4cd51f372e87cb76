# A restored follower waited for ever (restore-1)

**Found by.** Seed 20 of `BackupStoriesTest`, when we ran 150 seeds in place of its usual two. A model tester of the mends then showed it on real peers, and saw it hold with the fix.

**How it showed.** After a restore, four tasks still waited for a job that had succeeded. The other tasks of their request had run.

**Cause.** A queue asks a job's home for a verdict, and asks again whenever it grows. The home keeps only the latest question, and the queue heeds only an answer to its latest. Here the queue's shard was saved before the queue grew, and the home after that. So the home took the restored queue's question for a stale one, and the queue threw away the answer to a question that it had never asked. A refill or a forced recovery does the same.

**Fix.** A queue that gets an answer to a later question than its own asks again. By then the home has dropped the old question.

The home could instead have taken each question for the latest. We did not try that, as a letter that is repeated late would then undo a newer one.

**Cost.** One more letter each way, only in this case.

**Test.** `LostWritesStoriesTest.aFollowerStartsThoughALaterOneOfItsQueueWasForgotten` failed without the fix, for a refill and for an old copy. Seed 20 passed with the fix alone.
