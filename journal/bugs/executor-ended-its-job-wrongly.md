# An executor's job succeeded with half of its calls, or ended too soon (client-15 and client-1 of 0.9.0, and carry-4)

A model tester of clients found both.

**How it showed.** A program crashed halfway through `Executor.map`. Its job succeeded, and a follower merged 50 of 100 parts. In another, one `future.cancel()` ended the job, so its clean-up ran and all later calls failed.

**Cause.** The executor closed its job as whole however the program had ended. And it abandoned the job at the first call that it gave up, which the pool takes for the job's end.

**Fix.** The executor notes that the job cannot succeed, keeps its part open, and abandons the job just before it closes that part. It also notes that when a map's rows raise, when `shutdown` is reached through an exception, as by `with` or `finally`, and at exit after an uncaught one. A sealed job is whole, whatever happens later. The pool's meaning of `abandoned` stays, as a new one would reopen stored jobs.

**Cost.** An `--after` follower of a job with a cancelled call is cancelled at the job's end, and no longer at once. A `shutdown` inside an `except` block fails the job, even where that exception was the loop's normal end.

**What failed.** The first fix took `GeneratorExit` for a crash, so a generator that held an executor and was read by `zip` failed its whole job. A model tester of the fixes found that (carry-6). It now counts as a normal end.

**The rest (carry-4).** Python tells no exit handler the exit code, so `sys.exit(1)` outside any `with` or `finally` still closed the job as whole. The client now keeps the program's outermost frame, whose last instruction shows whether it returned, and wraps `sys.exit` to learn the code. A dropped executor closes its job a second later, or at the exit if that comes first, so `return 1` from `main` counts too.

Three other ways were only reasoned about. Tracing sees the `SystemExit` itself, but slows the whole program. `sys.monitoring` needs Python 3.12. glibc's `on_exit` has the code, but only after Python has gone, so another process would have to close the job.

The price is that a bare `raise SystemExit(0)` or `exit()` with no `shutdown` fails the job, with a warning, as its code is unknown. So does `sys.exit(main())` if only `main` imports allot. A program that catches its trouble and then goes on, or shuts the executor down, has said that the job is whole.

**Tests.** `test_executor_job.py`.
