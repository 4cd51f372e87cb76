# A map with one worker ran out of order (client-11 of 0.9.0)

A model tester of clients found it.

**How it showed.** `Executor(max_workers=1).map` ran its calls as 0, 4, 8, and later 1, 2, 3.

**Cause.** A chunk that runs out of time hands back its other calls, which become new tasks behind all others.

**Fix.** With a limit of 1, a map makes a task of each call.

**Cost.** Short calls each pay for a task, unless the map has a `chunksize`.

**Test.** `test_one_worker_makes_the_calls_of_a_map_in_order` in `test_executor_job.py`.
