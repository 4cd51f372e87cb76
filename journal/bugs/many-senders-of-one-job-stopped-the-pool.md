# Many senders of one job stopped the pool, and it stayed sick

Ids: brink-7 and review-1 of 0.9.0. A run on 4,000 real workers first showed it, and a model tester of limits and a model reviewer each repeated it on four peers.

**How it showed.** 8,000 senders of one job got 58 tasks accepted in 45 s, and another lane waited a minute. A job that was left with 1,500 gaps stalled each owner of its shard in turn, long after its senders had gone. Neither `job close` nor `job cancel` got through.

**Cause.** Each request under way is a gap in its job's record, with no bound. Every opening, settlement and check decoded the record several times and wrote it whole, and the batch kept each version. A settlement also read every earlier gap. A new owner checked 1,000 gaps in one turn, each with a save. None of this took turns with other lanes' work.

**Fix.** [Steps of bounded size, in lanes' turns](../steps-of-bounded-size.md). A batch has one change for each key, and decodes a record about once. A job takes 500 requests at once. `GapChecks` takes a job's due gaps together, and a new owner finds them in pages. No format changes.

**Result.** brink-7's senders got 81,630 tasks accepted, against 86,508 with no job, on four cores that other work shared. Disks that 0.9.0 had left with 1,825 gaps served at once on the new build. No peer was suspected, and `job close` took 0.4 s.

**Cost.** A call about a job waits for one more turn of the loop. A job's 501st request under way gets 429.

**Tests.** `StepSizeStoriesTest.aJobWithManyRequestsUnderWayRefusesMoreAndLosesNone` and `aNewOwnerChecksAJobsGapsAndCancelsIt`. Both failed before, the second already on its count of missing tasks.
