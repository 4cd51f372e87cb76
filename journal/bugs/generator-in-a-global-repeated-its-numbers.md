# A generator inside a global gave every call the same numbers (caller-2 of 0.9.0, and carry-2, 7 and 8)

A model tester of clients found it, with `CFG.rng`, `RNGS["a"]`, a class's attribute, a `torch.Generator`, a bit generator and a `SeedSequence`.

**Cause.** The client knew three kinds of generator, and only as a global by itself.

**Fix.** It knows PyTorch's generators and bit generators too, and follows the attributes and constant keys that the call's code names, through the program's own objects. Taking every generator in a container would be simpler, but would reseed `RNGS[i]`, which each call has to itself, and so change the results of a sound program. A call that spawns from a global `SeedSequence` is refused.

**What failed.** The first fix gave each call 2,048 children of its own. A model tester of the fixes showed that `ROOT.spawn(4)[i]` then no longer followed from the seed and `i` (carry-2), and that a frozen dataclass could not take the copy (carry-7). Nothing tells that program from one that wants new children, hence the refusal. It also missed a generator that a helper or a property reads (carry-8), whose names now count too.

**The rest.** A generator inside a library's object, a closure or a list is copied with its state. [The second call that draws from one is refused](../checks-after-a-call.md), so `RNGS[i]` still works. `test_silent_differences.py` shows both.

**Test.** `test_so_does_one_that_a_call_names_in_a_global` in `test_like_a_local_pool.py`. The tester's script has torch.
