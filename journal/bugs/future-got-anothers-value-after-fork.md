# After a fork, a future got another call's value (clients-9)

**Found by.** A model tester of the clients.

**How it showed.** Workers of a `multiprocessing.Pool` that shared one `Executor` all got the first worker's value.

**Cause.** Each child had the same job name and counter, so the same keys. Results were matched by key, before the submission's `conflict` was heard.

**Fix.** A child starts a job of its own, and leaves inherited calls to the parent. A result settles a future only if it has the id that the call's own submission was given.

**Test.** `ExecutorFaultsTest`: `test_children_of_a_fork_get_their_own_values` and `test_a_key_that_another_task_has_gives_no_value`.
