# Finished jobs cost a limited job its order

Id: brink-8 of 0.9.0. A model tester of limits found it.

**How it showed.** The pool's only unfinished `%1` array ran its steps out of order, just after another lane had finished 1,100 limited jobs.

**Cause.** A shard keeps 1,000 limited jobs in memory for their order. It counted finished ones until they were shelved, and judged a new job only once.

**Fix.** Only jobs that have waiting tasks and an order count, and a job is judged anew whenever it changes.

**Cost.** None. The bound of 1,000 remains.

**Test.** `ItemOrderStoriesTest.limitedJobsThatHaveFinishedTakeNoOthersOrder`, which failed before.
