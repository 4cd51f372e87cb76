# A late cancel ended a later rerun

**Found by.** The model tester who [checked the promises](../checking-the-promises-for-0.7.md).

**How it showed.** A job's cancel was left with a stopped peer and repeated at another. The job was then rerun. When the first peer woke, it cancelled the rerun's 4 tasks.

**Cause.** A cancel goes on to whichever rerun it finds, and nothing told it that this one was newer than itself.

| Option | Outcome |
| --- | --- |
| Read the job's revision before each try, as holds do | Not built. While the job's home is away, no cancel would reach the other shards. |
| Derive a revision from how often the job has ended | Not built. A job that was cut short stays failed while its rerun runs, so the number would not move. |
| Check the revision only on the way to a rerun, and name 0 first | Built. It changes no format. |

**Fix.** A rerun raises the revision of every job in its line, in the batch that links it. A cancel that has found a rerun then reads the revision, and answers 412 unless it is the one named. Both clients and the page name 0 first, and read the true one only after a 412. The page's holds and releases now name theirs too.

**Cost.** None for a job with no rerun. Cancelling one whose rerun is unfinished takes three requests, and the first leaves an entry of its own in the audit log.

**Still open.** A late cancel also ends tasks that were sent under the job's own name since. To spare those, a cancel must raise the revision too, and each shard must compare it, which changes the wire format. A plain HTTP cancel that names no revision is covered only if its peer learns that the caller has hung up.

**Tests.** `LateJobChangeStoriesTest`, whose story for the first rerun failed before, and `ChangeTest`. Fault seeds 1 to 200 pass.
