# The Python client refuses a filled cache

**The problem.** A peer imports a program's modules anew, so a call lacks what the program has changed in them. 0.9.0 let a change through if the program's text made it look like a cache, and [compared that cache on the peer](comparing-on-the-peer.md) after the call. Four kinds of wrong answer were left (Q10 of 0.9.0), and some sound programs were refused only after their work (Q64). Closures were not looked at (Q11).

| Option | Verdict |
| --- | --- |
| Compare more: a dict's order, evicted entries, libraries' objects | Not tried again. No comparison can see a function that tells whether its cache was empty. |
| Send the cache | Four earlier mends failed so. |
| **Take a filled cache for a change like any other** | Chosen. The four expected failures pass, and every refusal comes before the call. |

`_caches.py`, `_cache_misuse.py`, the keyed hashes and the check after each call are deleted. The digest of a global now covers a function's closure, its default arguments and the entries of `functools.cache`. So the rules for any global hold for these too: what an import has filled is no change, and an initializer that fills the cache lets the call through.

**What it costs.** Whoever tries a cached function and then maps it must add `fresh_modules`, which the error spells out. So must a script that subclasses a base of its own modules whose `__init_subclass__` keeps a registry. Tests that expected such a call to be sent now name the module, or expect the refusal.

**A wrong guess.** Counting the closure of every function that a call reaches refused one that travels whole, as an inner function does. Only functions that a peer finds by name count.

**What is left.** State in C, and a change from before `import allot`, have no baseline to compare with.
