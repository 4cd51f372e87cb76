# In a call, a set did not find keys of the script's own class (desk-2)

**Found by.** A model tester of the clients. 0.5.0 has it too.

**How it showed.** `WALLS` was a set of a frozen dataclass, one of whose methods named `WALLS`. In an `Executor`'s call every `cell in WALLS` was false, with no error. Dicts and class attributes did the same.

**Cause.** cloudpickle makes an empty class, loads all its attributes with their globals, and only then sets them. The set was filled under `object.__hash__`.

**Fix.** A class with a hash of its own gets `__hash__` and `__eq__` first, and its other attributes one by one in the order of their definition. Each hash that is taken meanwhile is taken again once the class is whole. If it differs, or could not be taken, the call fails and says to import the class.

We did not fill the sets anew after loading. That cannot mend a `frozenset`, and would have to search the whole heap.

**Cost.** A call with such a class is a few KB larger. One whose `__hash__` needs a method that is defined after the one that names the set is refused. A class that a call defines and returns still travels as before.

**Test.** `test_travelling_classes.py`. This fix was later [replaced by a general one](../rebuilding-classes.md), which also covers a returned class.
