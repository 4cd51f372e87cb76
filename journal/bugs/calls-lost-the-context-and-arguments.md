# Calls lost the `decimal` context and `sys.argv` (calls-4, field-8, N16, N17)

**Found by.** Model testers of the clients and of real programs.

**How it showed.** Under joblib, later calls rounded unlike the first ones. A module that parses options as it is imported got their defaults.

**Cause.** joblib submits from callbacks, which ran in the context of the tracker's thread. Nothing sent `sys.argv`.

**Fix.** A callback runs in the context in which it was added, and nothing that it raises ends the thread. `sys.argv` is set before any module is imported. It goes in a variable that peers seal, because the call's pickle would show a password among the arguments to the lane's readers.

**Cost.** Each task carries the arguments, up to 16 KB, which count against its size. Programs with different arguments share no warm interpreter.

**What a local pool does too.** Its `map` misses a global that changes after the first call, and a generator in an argument repeats. Tests run both pools on each. Its workers' calls share a process. One that spawns also hashes text, and so orders sets, unlike the script.

**Changes to modules (N17).** `config.RATE = 5` in the script was lost on its calls. The script's text is now searched for the globals of modules that it changes by name, and those that the call's own code reaches go with it. Sending all of a module's globals would also send what it took from the environment. A test that required the loss, as under a pool that spawns, now requires what a pool that forks gives.

**Left.** That mend is undone, as [sending changes did harm](calls-parted-from-their-imports.md#back-to-what-070-sent). Every change to a module is lost, such as a logger's level. Nothing can see them all: `csv.field_size_limit(5)` sets a variable in C. Running the script's top level again, as a pool that spawns does, would send its calls again unless it has a guard, which the manual never asked for. `test_a_module_has_what_its_function_set_for_the_script` is expected to fail.

**Data beside a lone module (N62)** stays behind on purpose. That folder is mostly the script's own, with whatever else lies there, and the call fails with the file's name.

**Tests.** `test_like_a_local_pool.py`, `test_joblib.py`, and `test_a_callback_has_its_authors_context_and_may_raise_anything`.
