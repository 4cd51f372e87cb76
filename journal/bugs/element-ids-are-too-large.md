# An element's `SLURM_JOB_ID` was no use as a seed (field-4)

**Found by.** A model tester of everyday work.

**How it showed.** All elements that seeded mawk with it drew one number, NumPy refused it, and two arrays derived the same ports.

**Cause.** It had 16 digits, so that it led back to its job and index with no table.

**Fix.** From level 6, a new job takes as many spare ids as its tasks' `spare_ids` ask for. They are its home's counts just below its own, so one forward scan finds the job of such an id, and no row is stored for it. `sbatch` asks for one for each element. The Slurm commands turn such an id back into an element through `GET /v1/spare-ids/{id}`. A rerun takes spare ids of its own, and a job that exists already refuses tasks that need more than it has.

| Option | Why not |
| --- | --- |
| Pack job and index into 31 bits | An index has 20 bits. It would hold only in a young pool. |
| A random base of 30 bits for each array | 1,000 arrays of 1,000 elements would have about one overlap. That overwrites `%j` files and misleads `scancel`. |
| Let `GET /v1/jobs/{id}` answer for a spare id | `allot job cancel $SLURM_JOB_ID` in an element would then cancel the whole array. |

**The mend did harm twice,** as a model tester found. An element's request that was sent again under a new name took no spare ids, so it used other jobs' and overwrote their output (recheck-fronts-1). The count is now also a tag, which a request keeps. And a peer that was no member yet named no shards, so all elements got one id (recheck-fronts-2). They then get the long ids.

The cause of the first was that a task did not keep `spare_ids`, and `TaskSpecTest` had been made to excuse that. The excuse is gone: the field is stored, shown and compared like any other, and the test failed until it was. `submit --json-lines` and the Python client dropped it too (`JobEndingsTest.aJsonLineKeepsItsSpareIds`). The tag stays, as a client of 0.7.0 drops fields that it does not know, and its resend would overwrite other jobs' output.

**Test.** `test_an_elements_id_can_be_a_seed`, which was an expected failure, and `test_an_elements_id_names_it_alone_also_in_a_rerun`, both in `test_habits.py`, and `JobStoriesTest.spareIdsLeadToTheirJobAndNoOtherJobGetsThem`. The find's script held three times, and with its control.

**Cost.** `sbatch` makes two more calls for an array, and the other commands one more for each id. An array with uneven gaps, such as `1,2,9999`, takes ids for the gaps too.

**Still open.** Ids jump by up to 2^24 counts when all of a shard's replicas restart, and by over 2^30 after a restore, so that no id is given twice. Once they pass 2^31, no job's id is a seed, in an array or not. A smaller jump would let `scancel` or a follower hit a stranger's job after a restore, which is worse. `JobStoriesTest.anIdIsStillASeedAfterAShardMayHaveBeenRestored` is expected to fail.

**Run later on the code before the mend (91a3c143).** `test_an_elements_id_can_be_a_seed` fails there. The test of reruns passed, as the long ids were unique too, so it now also requires that its nine ids fit 31 bits.

**Closed as a limit.** Restarts keep their jumps, as nothing shows that a disk's snapshot was put back. After a restore, `allot resume --first-job-id` [takes back the leap](../waiting-for-resume.md). `ResumeStoriesTest.jobIdsLeapUnlessTheOperatorSaysWhereTheyGoOn` replaces the expected failure.

**[Open again](../limits-that-were-bugs.md),** with `UnkeptJobRulesStoriesTest.anIdIsStillASeedAfterThreeRestarts` as its expected failure.
