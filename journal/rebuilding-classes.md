# The same values as a local pool, or an error

**The problem.** An `Executor`'s call could return another value than a forked `ProcessPoolExecutor`, with no error. Three cases were known:

- A shuffle by `hash(key) % 4` counted about 650 distinct keys of 200, as each call's Python drew its own hash seed.
- A base's `__init_subclass__` ran again on the peer, so a registry had each subclass twice.
- A set lost keys of a class that the call had defined and returned. `_hashed_class.py` mended that on the way out only.

The last two have one cause. cloudpickle makes an empty class, loads its attributes with all that they name, and only then sets them. Any of the user's code that runs in between sees half a class. Looking for that cause found more cases, each of which gave a wrong value in 0.6.0's client and now has a test:

- An object that its own class names took its state without the class's `__setstate__`.
- A script's metaclass ran again, and a hook lost the keywords of the `class` statement.
- An imported hook saw an empty class. A library that files its plug-ins by a `name` in the class filed this one under its base's.
- A class lost its `__qualname__` and the order of its attributes.
- `Base.__subclasses__()` listed only those that the call happened to name.
- `decimal`'s precision was the default.

## Classes

Only the chosen option was built. The others were reasoned about.

| Option | For and against |
| --- | --- |
| Refuse every class that is not importable | It is the least code, but most scripts define a dataclass, and the manual promised that those travel. |
| Run the script again on the peer, as `multiprocessing` does with `spawn` | Classes are then exact. But it needs a `__main__` guard, and fails in a notebook and for a lambda. |
| Watch each hook that may run early, as `_hashed_class.py` watched `__hash__` | It needs a watcher for `__setstate__`, `__new__`, `__setitem__` and the rest. |
| **Mark each attribute as absent, set each as it arrives, and set the script's hooks last** | Chosen. Using an attribute too early is an error, whichever it is, and never falls back on a base's. It serves both directions, and replaces the watcher. |

A special method needs another marker than other attributes. Python swallows an error in looking up `__eq__` or `__setstate__`, so that marker is a function which fails when it is called. The others raise `AttributeError` on look-up, so that `abc` and libraries' hooks can still inspect a base that is half there.

The script's hooks do not run again, because what they did is in the state that travels. An imported hook must run again, because its module's state does not travel. It now sees the class's constants, but not its methods or the keywords of the `class` statement, which Python does not keep.

The first version broke two classes that had worked, in a trial of ten kinds with pydantic, attrs, scikit-learn and `typing`. pydantic refused a constant whose `ClassVar` annotation was not there yet, so a library's metaclass now sees only constants with no annotation. A combined `Flag` needed its own `_missing_` early.

`__subclasses__` is refused and not mended. Sending every subclass would also have to keep their order, which cloudpickle's cycles do not.

## Globals

A forked pool inherits its globals and pickles only its arguments. Here both were pickled, so a global's own `__new__` ran again. It counted twice, and a named tuple that doubles its field in `__new__` arrived with four times the value.

| Option | For and against |
| --- | --- |
| Set each class's attributes again after loading | It mends a counter in the class, but not a list that `__new__` appends to, nor a tuple's fields. Not built. |
| Never run a script's `__new__` | An argument would then differ from a local pool's, which does run it. Not built. |
| **Skip it for whatever is reached through a function or a class** | Chosen. The pickler counts how many definitions it is inside of. The nearest imported base makes the object, and its fields are then set. |

cloudpickle sends only the globals that a function's code names, so `"Csv" in globals()` was false. Refusing every use of `globals`, `eval` and `exec` would have broken calls that work, such as `eval("1 + 1")`. Sending everything would have broken them too, as most scripts have an `Executor` or a large table among their globals. So such a function gets all that can be pickled, smallest first, up to 150 KB. Each of the rest becomes a stand-in that raises on any use. The test looks at instructions and not at names, or PyTorch's `model.eval()` and `model.modules()` would count.

## Hashes

All calls of one program get one random `PYTHONHASHSEED`, or the program's own if it was started with one. One for each `Executor` would have let a map in one executor disagree with a reduce in the next.

The caller's own random seed cannot be passed on: it is 24 bytes that no number for `PYTHONHASHSEED` gives, and writing them into a running Python would spoil the hashes that it has already stored.

## What is left

- A hash that the script takes itself differs from a call's, unless it was started with `PYTHONHASHSEED`. Before Python 3.12, `hash(None)` follows from an address, and so can differ between calls.
- A call does not see the script's environment, or what the script changed in imported modules. Nothing can list such changes, so the manual states it as the rule.
