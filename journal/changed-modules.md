# A call that would lack a change is refused

**The problem.** A peer imports a program's modules anew. After `config.RATE = 5`, a call computed with 1, and succeeded. [Four mends](bugs/calls-parted-from-their-imports.md) sent the changes, and each gave wrong values to sound programs. Thirteen tests stood as expected failures.

**Chosen: detect, and never repair.** The client takes a digest of each global when its module's import ends, and compares those that a call reaches. A wrong guess about a change now costs an error, where it cost a wrong value. `initializer` is the way out. At first it turned the whole check off; [a tester](trying-changed-modules.md) narrowed that, and the rule for caches.

## Keeping refusals few

A first trial refused on any change to any module. It refused 10 of the 38 sound programs in the tests.

| Rule | What it lets through |
| --- | --- |
| Only globals that the call's code leads to count. | Other modules and other globals. The walk is the one that finds random generators. |
| A library's object counts only as itself. | Loggers, locks, connections and `functools.cache`. |
| What an import changes is booked to that module. | A registry, if the call imports each module that filled it. |
| A name is a cache if the call runs a function that asks before it writes, stores only what its key decides, and no other code writes the name. | Memos, lazy tables, lazy fields and their flags. |

Five tests that passed in 0.8.0 are refused now. In four, the script changes a global that the call reads, in a way that happens not to matter. In the fifth, a module that stays behind wrote an entry that another then overwrote.

The rule for caches is a guess from text, and so the weak point. `def load(path="default"): if CONFIG is None: ...` asks first too, so the rule follows each parameter into what is stored. A cache whose content depends on something that has since changed, such as a file, is filled afresh on the peer, which now [compares the two](comparing-on-the-peer.md).

## Objects by name

The plan was to send every object of an unchanged module by name. We did it only for objects that a call reaches both ways, as each call of a `map` should else keep its own copy. Even that gave a wrong value in an existing test: a list built from an environment variable had another order on the peer. So the copy travels too, and the peer takes its own object only if the two are alike. With an initializer it always takes its own.

## Time

Medians of nine, in CPU time on a busy machine with Python 3.11, for pickling one call.

| The call reaches | 0.8.0 | Now |
| --- | --- | --- |
| A number | 0.09 ms | 0.08 to 0.12 ms |
| A dict of 100,000 numbers | 0.07 ms | 5 to 8 ms |
| An array of 100 MB | 0.07 ms | 42 to 46 ms |
| A list of 10,000 objects | 0.06 ms | 77 to 84 ms |

Plain data goes through `marshal`, so only objects are walked in Python. Each outermost import compares all modules before and after, which is quadratic. 180 such imports of 30 globals each took 68 ms in 0.8.0, and 4,248 ms in our first version. Passing over constants and functions that are still the same object made that 398 ms.

## The initializer

It is in one pickle with the function, so that both have the same globals. The calls of a chunk then share the loaded function. To load it anew for each would either lose what was set up, or run the initializer twice on one module. A call with another pickle starts another task.

**Tests.** `test_changed_modules.py`, `test_initializer.py`, `test_own_modules.py`.

## What the check lets through, and what it costs

These details held when the manual was shortened for 0.9.0.

What is let through, for an initializer or as a cache, is now [compared on the peer](comparing-on-the-peer.md). If the initializer raises, the calls fail with `task_failed`.

A cache does not count as changed if the call's own code fills it on demand, from no variable of the environment, random number or changed setting, and nothing else changes what it holds. The client reads that from the text of your script or notebook and of your modules. If a harmless cache or counter is refused, name its module in `fresh_modules`. The check reads each global that the call reaches at every `submit`, and once for a `map`. That takes about 5 ms for a dict of 100,000 numbers, 40 ms for an array of 100 MB, and seconds for a package of hundreds of modules, which you should rather install. Some state is never seen.
