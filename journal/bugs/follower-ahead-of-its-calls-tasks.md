# A follower ran ahead of its own call's tasks (callers-16)

**Found by** a model tester of the clients.

**How it showed.** One `submit` had a follower, and then more tasks for its job, which had succeeded before. If the list took several requests, the follower ran though those tasks failed.

**Cause.** A job's part was declared only with its first task.

**Fix.** Both clients also declare it with the first task that waits for it.

**What stays.** A generator's later tasks are not known yet, and tasks with a `job_size` have no part.

**Tests.** `JobPartsTest.aJobIsOpenedWithAFollowerThatComesBeforeIt`, and its twin in `test_parts.py`.
