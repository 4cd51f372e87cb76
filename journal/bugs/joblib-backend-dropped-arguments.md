# The joblib backend dropped arguments (client-8 of 0.9.0)

A model tester of clients found it.

**How it showed.** `parallel_config("allot", fresh_modules=[...])` changed nothing, and the error then advised giving `fresh_modules`.

**Cause.** The backend repeated the executor's arguments by name, lacked that one, and passed the rest to joblib, which stores them unread. Arguments of `Parallel` itself, such as `initializer`, were dropped too.

**Fix.** The backend passes on all that it gets, after a check against `Executor`'s signature. It refuses a further argument of `Parallel`.

**Test.** `test_every_argument_reaches_the_executor_or_is_refused` in `test_joblib.py`.
