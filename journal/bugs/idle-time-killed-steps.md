# An exported `TMOUT` killed every longer step (recheck-runs-2)

**Found by.** A model tester of the mends of Slurm's steps.

**How it showed.** Hardened login hosts export `TMOUT=900`. Each step that ran for longer got SIGKILL, with no reason.

**Cause.** Bash's `read` takes that variable as its time limit, and the step's watcher took the end of its read for the death of `srun`.

**Fix.** Our reads have no time limit. The start script's watcher for SIGQUIT had the same mistake, and only stopped watching.

**Test.** `test_steps.py`, `test_a_step_outlasts_the_senders_idle_time`.
