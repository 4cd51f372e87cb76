# `map` started to read its arguments twice (calls-10)

**Found by.** A model tester of the clients.

**How it showed.** With a task for each call, an iterable that empties itself in `__iter__` gave no values.

**Cause.** `map` made a `zip` that this path then dropped.

**Fix.** Only the paths that read it make it.

**Test.** `test_a_map_starts_to_read_its_arguments_once`.
