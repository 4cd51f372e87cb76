# `exit()` failed an executor's job (and turns-14)

The author of the mend for client-15 of 0.9.0 knew of it. It was never released.

**How it showed.** A program that shut no executor down, and ended by `exit()`, exited with 0. Its job failed, with a warning.

**Cause.** Python tells exit handlers no code, so the client wraps `sys.exit`. The builtins `exit` and `quit` raise by themselves.

**Fix.** They are wrapped too, and so is a name that the script has given to `sys.exit` before it imports allot.

**What failed.** The joblib backend then closed its job after each run. A model tester showed that a follower started after the first run, and sealed the job against the next (lines-2), so that is undone.

**What is left.** `raise SystemExit(0)` calls nothing that can be wrapped, and Python has freed the exception before its exit handlers run. Nor can the `sys.exit` of `sys.exit(main())` be replaced once `main` runs. Such a job still fails, and the warning says what to do. Tracing would show the exception, but slows every call of the program. `test_or_has_looked_it_up` is expected to fail.

**Test.** `test_a_program_that_shuts_nothing_down_is_judged_by_its_exit` in `test_executor_job.py`.
