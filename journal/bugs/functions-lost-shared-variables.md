# Functions lost their shared variables, and inner classes their globals (calls-1, calls-15)

**Found by.** A model tester of the clients.

**How it showed.** A sum kept in a `nonlocal` came back as 0. A class defined inside a call raised `NameError`, or used a builtin that the script had replaced.

**Cause.** cloudpickle makes new cells for each function, and does not look at the instruction by which a class body reads a name.

**Fix.** One pickle has one cell for each of the script's. The names that class bodies read travel too, except those that the body has surely set by then. Refusing shared cells was the first plan, but keeping them took three lines.

**Tests.** `test_travelling_globals.py`, and `test_drawn_programs_give_the_same_values`, which compares seeded programs with a forked pool.
