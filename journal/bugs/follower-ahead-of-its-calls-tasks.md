# A follower ran ahead of its own call's tasks (callers-16, recheck-links-5, recheck-links-6, recheck-links-7)

**Found by** a model tester of the clients, and one of the first mend.

**How it showed.** One `submit` had a follower, and then more tasks for its job, which had succeeded before. If the list took several requests, the follower ran though those tasks failed.

**Cause.** A job's part is declared only with its first task.

**The first mend, which is undone.** Both clients declared the part with the first task that waited for it. The second tester then found three bugs on real peers.

| Id | How it showed | Cause |
| --- | --- | --- |
| recheck-links-5 | A follower that named its job by id still ran ahead. | The clients looked awaited jobs up by name only. |
| recheck-links-6, caused by the mend | Followers ahead of their new job filled the lane, so the call could never finish. It used to get 400. | The part made the job exist, and no later request is sent while one is refused. |
| recheck-links-7, caused by the mend | After an invalid call, the client's next one left the awaited job `incomplete`. | The client kept a part that the pool had taken back. |

**Fix.** In a list of several requests, both clients send a follower behind the list's tasks of the jobs that it awaits (`_order.py`, `SendingOrder`). They look an id up to learn its name. One that follows item by item keeps its place once the job has begun, so an interleaved list keeps its order, and no item expires ahead of its follower. Those ahead of the job's first task were at first sent right behind that one, and filled the lane again, as a third model tester found (last-calls-5). They now go behind the whole job. We weighed a refusal of such lists. It needs the same look-up, and would stop programs that work.

Our guess that only the first mend caused recheck-links-7 was wrong. A test showed that a typo in the first request of any long list did the same, so the corrected call left its job `incomplete`. A client now forgets the parts that an invalid request was the first to name, unless an earlier try of it stored a task. At first any earlier try kept them, and the test on real peers failed once in five runs on crowded cores. We did not keep that run's message, and take a retry for the cause. `test_parts.py` now shows that case without a pool, and the test on real peers uses one URL.

**Cost.** A list of several requests and several jobs reads each job that it awaits by id, once. Java encodes a list a second time if its order changes. Neither was timed.

**Tests.** In `test_open_bugs.py`, three former expected failures and `test_nor_does_one_whose_first_request_had_a_task_of_the_job`, all seen to fail. `JobPartsTest` and `test_parts.py` check the order. It replaces their check that the part is declared early. The scripts of all four finds pass on real peers, three times each and with their controls.

**What stays.** A generator's later tasks are not known yet. From level 7 the follower seals their job, so they are refused (`test_what_a_generator_gives_a_job_behind_its_follower_is_refused`). To hold every follower until the generator ends would stall an endless one, and one that waits for a follower's result.

**Since level 7,** what stayed open here is ended or refused by [sealing jobs](../sealing-jobs.md).
