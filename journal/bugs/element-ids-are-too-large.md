# An element's `SLURM_JOB_ID` is no use as a seed (field-4)

**Found by.** A model tester of everyday work.

**How it showed.** All elements that seeded mawk with it drew one number, NumPy refused it, and two arrays derived the same ports.

**Cause.** It has 16 digits, so that it leads back to its job and index with no table.

**Fix.** None yet. These were weighed on paper, and none was built:

| Option | Why not |
| --- | --- |
| Pack job and index into 31 bits | An index has 20 bits, and a job's id up to 53 after a restore. It would hold only in a young pool. |
| A random base of 30 bits for each array | 1,000 arrays of 1,000 elements would have about one overlap. That overwrites `%j` files and misleads `scancel`, which is worse. |
| The job's home reserves a count for each element, and finds an id's job as the nearest one below | This is right, until a restore makes ids leap by 2^30 counts. It changes job records, the interface and the level, and the leap would have to shrink too. |

**Test.** `test_habits.py`, `test_an_elements_id_can_be_a_seed`, which is expected to fail.
