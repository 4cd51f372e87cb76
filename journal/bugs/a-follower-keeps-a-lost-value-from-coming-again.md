# A follower keeps a lost value from being computed again (caller-9 of 0.9.0)

**Mended, unless the call has a `cwd`.** A model tester of clients found it.

**How it shows.** With no file store, a Python call's large value is lost with its peer. If its job has a follower, the future fails with `conflict`.

**Cause.** `Tracker._tries_again` sends the call under a new key, and a job that has a follower is sealed.

**What a mend needs.** The call could go to a job of its own, but would then run beside the follower that was to come after it. Or the executor could keep its job open until it has every value. A program that is killed while it waits would then leave its followers waiting for `allot job close`, which is more common than this failure, and less plain. The second was [later built](a-follower-started-before-a-call-was-refused.md) for calls that need judging, which are those without a `cwd` or files.

**Test.** `test_executor_faults.py` loses the value by a mock. After that change, its expected failure only timed out, as the mock waited for a follower which waited for the mock. It is now a plain test, beside an expected failure with a `cwd`.
