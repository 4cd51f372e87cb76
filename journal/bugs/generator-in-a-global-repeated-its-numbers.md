# A generator inside a global gave every call the same numbers (caller-2 of 0.9.0)

A model tester of clients found it, with `CFG.rng`, `RNGS["a"]`, a class's attribute, a `torch.Generator`, a bit generator and a `SeedSequence`.

**Cause.** The client knew three kinds of generator, and only as a global by itself.

**Fix.** It knows all six, and follows the attributes and constant keys that the call's code names, through the program's own objects. Taking every generator in a container would be simpler, but would reseed `RNGS[i]`, which each call has to itself, and so change the results of a sound program. A `SeedSequence` keeps its entropy, and each call gets 2,048 children of its own.

**What is left.** A generator inside a library's object, or behind a computed key, is copied with its state.

**Test.** `test_so_does_one_that_a_call_names_in_a_global` in `test_like_a_local_pool.py`. The tester's script has torch.
