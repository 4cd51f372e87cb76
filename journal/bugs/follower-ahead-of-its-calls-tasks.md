# A follower ran ahead of its own call's tasks (callers-16)

**Found by** a model tester of the clients.

**How it showed.** One `submit` had a follower, and then more tasks for its job, which had succeeded before. If the list took several requests, the follower ran though those tasks failed.

**Cause.** A job's part was declared only with its first task.

**Fix.** Both clients also declare it with the first task that waits for it.

**What stays.** A generator's later tasks are not known yet, and tasks with a `job_size` have no part. `test_so_is_one_that_a_generator_gives_later` is expected to fail.

**Tests.** `JobPartsTest.aJobIsOpenedWithAFollowerThatComesBeforeIt`, and its twin in `test_parts.py`.

**Still open.** A model tester of this mend found three bugs on real peers. No fix was tried, for lack of time. Each has an expected failure in `test_open_bugs.py`.

| Id | How it showed | Cause | Test |
| --- | --- | --- | --- |
| recheck-links-5 | A follower that names its job by id still runs ahead. | The clients look awaited jobs up by name only. | `test_a_follower_by_id_waits_for_the_later_tasks_of_its_call` |
| recheck-links-6, caused by the mend | Followers ahead of their new job fill the lane, so the call can never finish. It used to get 400. | The part makes the job exist, and no later request is sent while one is refused. | `test_followers_do_not_keep_their_own_job_out_of_its_lane` |
| recheck-links-7, caused by the mend | After an invalid call, the client's next one leaves the awaited job `incomplete`. | `Parts.leave` keeps a part that the pool took back. | `test_an_invalid_call_leaves_no_part_for_the_next` |
