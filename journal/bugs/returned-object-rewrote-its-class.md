# A returned object rewrote the caller's class (clients-1, reports-4, recheck-jobs-8)

**Found by.** Model testers of the clients and of faults known from other schedulers.

**How it showed.** A sweep over a global gave 10, 10, 10 for 10, 20, 30, and afterwards so did a plain loop in the caller.

**Cause.** The peer pickled the script's class by value. On loading, cloudpickle found the caller's class by its tracking id, and set every attribute on it again. The methods became copies with frozen globals.

**Fix.** The call's pickle ends with a list of the classes that it carries by value, and the caller keeps that list. The outcome names them by their places, as persistent ids. Functions come back by value, since a call may change their defaults or globals. The first fix sent those without a closure by reference, and a model tester of the fixes got an untrained model back. Skipping `_class_setstate` would also work, but rests on cloudpickle's private names. The cost is a Python call for each object of an outcome.

The comparison with `ProcessPoolExecutor` also covers two smaller faults: a script's `lru_cache` function could not travel, and an exception lost a field whose `__slots__` was one string.

**Test.** `test_like_a_local_pool.py`, which runs each script on both executors.
