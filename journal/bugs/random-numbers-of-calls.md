# Random numbers repeated, or failed to (calls-3, calls-8, calls-9, fronts-4, N18)

**Found by.** A model tester of the clients.

**How it showed.** A seeded generator in the program's own module gave 40 calls one number. Under joblib, a seeded run gave another sum each time. A paused peer changed what a seeded script drew.

**Causes.** Each task imported the module, and so seeded it anew. A generator moves on with each batch, and joblib sizes batches by the clock. The client took its jitter from the functions of `random`.

**Fix.** The pickler follows the names in a call's code through the program's own modules. Each generator that it reaches is split as the script's are, and its state is set in place on the peer. Under joblib, calls with a generator are not batched. The client uses `SystemRandom`.

**What else was weighed.** A local pool repeats a module's numbers too, but only once for each worker, so that was no excuse. Splitting all generators of a module would move on those that no call uses.

**Cost.** Short joblib calls with a generator pay for a task each.

**The search was too narrow (fronts-4).** A later tester got one number from 20 calls that reached the generator through the arguments of a `map`, a default argument or a cached function. The search now follows those, tables of up to 1,000 entries, and an inner `import` of a loaded module. A row of a `map` that leads to a generator is pickled together with its function. `test_a_generator_moves_on_by_whatever_way_a_call_reaches_it` failed in all of its seven ways before.

**Left.** A module that only the call imports is seeded anew in each task, as the program has no generator to split. A local pool seeds it once for each worker.

**Tests.** `test_a_seeded_generator_of_an_own_module_moves_on_with_the_calls_that_use_it`, `test_seeded_numbers_do_not_depend_on_how_long_calls_take` and `test_resending_leaves_the_programs_random_numbers_alone`.
