# Python calls gave wrong values for a cache or a closure (Q10, Q11 and Q64 of 0.9.0)

They were known issues of 0.9.0.

**How it showed.** A call filled a module's cache with other content than its program had, or lacked a change in a closure, and gave another value with no error.

**Cause.** The client guessed from the program's text which changes a peer would make again.

**Fix.** It [refuses every filled cache](../refusing-filled-caches.md) before the call, and looks into closures and default arguments.

**Tests.** In `test_changed_modules.py`, four expected failures are now plain tests, and `test_a_change_in_a_closure_or_a_default_argument_is_refused` is new.
