# Calls lost the `decimal` context and `sys.argv` (calls-4, field-8, N16, N17)

**Found by.** Model testers of the clients and of real programs.

**How it showed.** Under joblib, later calls rounded unlike the first ones. A module that parses options as it is imported got their defaults.

**Cause.** joblib submits from callbacks, which ran in the context of the tracker's thread. Nothing sent `sys.argv`.

**Fix.** A callback runs in the context in which it was added, and nothing that it raises ends the thread. `sys.argv` is set before any module is imported. It goes in a variable that peers seal, because the call's pickle would show a password among the arguments to the lane's readers.

**Cost.** Each task carries the arguments, up to 16 KB, which count against its size. Programs with different arguments share no warm interpreter.

**What a local pool does too.** Its `map` misses a global that changes after the first call, and a generator in an argument repeats. One that spawns misses what the main block did to a module. Tests run both pools on each.

**Left.** A pool that spawns runs the script's top level again, and so has the changes made to modules there. A call does not. Sending modules' globals would also send what they took from the environment.

**Tests.** `test_like_a_local_pool.py`, `test_joblib.py`, and `test_a_callback_has_its_authors_context_and_may_raise_anything`.
