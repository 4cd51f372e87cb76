# Every call drew the same random numbers (clients-13, recheck-jobs-6, recheck-jobs-7)

**Found by.** A model tester of the clients.

**How it showed.** With `from random import random`, eight Monte Carlo calls gave one count eight times.

**Cause.** That name is a method of the module's hidden generator, which was pickled with its state. NumPy's `rand` is the same, and so is a script's own `rng = default_rng()`.

**Fix.** The two hidden generators travel by name, so each process uses its own. A generator that a travelling function uses as a global goes as it is, and the caller's is then seeded from its own next draws. So it moves on, as in a loop, and a seeded script repeats. The first fix left the caller's generator alone and counted turns by the global's name. A model tester of the fixes showed that two names then gave the same numbers, and that seeding again could not be seen. Refusing such calls was the other choice, but would stop scripts that seed the generator in each call.

A generator in an argument is copied, as `ProcessPoolExecutor` does. One that is inside a global object, a class or a closure is also copied, and there a local pool's worker would advance it from call to call. The manual says so.

**Test.** `test_like_a_local_pool.py`. Its NumPy case is skipped where NumPy is missing, as in CI, and was run with NumPy 2.4.
