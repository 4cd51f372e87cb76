# A call was parted from its script's imports (fronts-2, fronts-3, recheck-calls-1 to recheck-calls-6, scripts-1 to scripts-8, scripts-10, last-calls-1 to last-calls-4, last-calls-6, last-calls-7)

**Found by.** Model testers of the clients. Most of the mends below are undone. Such calls are [now refused](../changed-modules.md).

**How it showed.** After `from model import SETTINGS, train`, a sweep that set `SETTINGS["rate"]` and called `train()` gave `[0, 0, 0]`. An imported sentinel was not itself. A module that the script imported only for what it registers had no effect on calls.

**Cause.** A call's pickle had a copy of each global, even if that was a module's own object, and the peer imported only what the pickle named.

**Fix.** The pickle first imports those of the program's own modules that the script does. It then looks up each imported object in its module, and gives it the caller's content in place. The pickler's memo makes every later reference mean that object, as no hook is called for a plain dict or list. Objects of `sys` keep their content, since they describe the process.

**What else was weighed.** Sending only the name would lose what the script's top level had put into the object, which worked before. Binding the module's name to the copy would miss its default arguments and closures. Failing a call for a module that its peer cannot import would break scripts whose calls never needed it, so that only leaves a line in the log.

**The first mend did harm.** A new model tester broke it in six ways. It filled every imported object, so calls that only read one replaced the module's members with copies: a generator inside it repeated, and `city in COAST` turned false. Each call of a chunk also emptied a table that the module had filled once, and `config.ACTIVE = config.LARGE` overwrote the object that `ACTIVE` had named. Now only an object that the script's text changes is filled, once in each process, and never through a name that the script rebinds. Any other is a copy, as in 0.7.0. `test_a_module_keeps_whatever_the_script_has_not_changed` covers these.

**Reading the script's text was not enough** (the rest of recheck-calls-2 and recheck-calls-3, recheck-calls-5, and part of N17). A changed object's other members became copies, and a call's copy missed what the module then put into the object. The search missed a setting that was made inside a function, by a module's setter, or on a class. It also missed one that was reached through a `map`'s arguments, an object inside another, or a later `from model import RATE`.

So the client now observes. When the import of one of the program's modules ends, it surveys each global: the objects in it, and a digest. A call refers to such an object by its global and its place, and the peer uses its own if its survey has the same digest. Only the objects that have changed since are filled. A module that was imported after a change is imported on the peer with that change in force.

| What was weighed | Why not |
| --- | --- |
| Finding a member by its path alone | A list that comes from a set or a folder has another order on the peer, so one row would be filled with another's content. |
| Sending every change | A flag such as `READY = True` would make the call skip a set-up whose other effects had not come along. So a change stays behind if the call's own code writes to that name. |
| Sending changes that the call does not lead to | The lane's readers would see a password that the call never needed. |

A changed global that holds an environment variable's value does not travel, and raises if it is used. The three expected failures in `test_like_a_local_pool.py` pass, and three new tests stand beside them.

**Still open.** A change is lost if the call's code could make it too but does not, as with a counter. So is one inside a global of over 5,000 parts that keeps its length, inside an array or a library's object, or in a library, unless the script's text names it. A module that is still being imported at `import allot` is not surveyed. `test_a_call_goes_on_from_a_count_that_the_script_began` is expected to fail.

**Cost.** A call with an imported object is pickled twice. Each task imports the script's own modules, and whatever they import.

**Left.** An object with its own `__reduce__` is still a copy. So is a library's object under another name. A library that the script imports only for its side effects is not imported.

**Tests.** `test_an_imported_object_is_still_its_modules_own` and `test_the_scripts_own_modules_are_imported_for_what_they_register`, in `test_like_a_local_pool.py`. Both failed before. The finds' scripts and their controls hold.

**A container's own methods (recheck-fronts-3, open in part).** A model tester saw a call lack what `difference_update`, `appendleft`, `subtract` and NumPy's `fill` had done to a module's globals. The search of the script's text counts only twelve methods as changes. Observing mended the first three, in one run. An array is not looked into, so after `config.W.fill(2)` a call still gets zeros. `test_a_call_has_what_a_method_put_into_a_modules_array` is expected to fail.

## Sending only assignments

A fourth model tester ran plain programs with the client of 0.7.0 as well. It had answered eight of them rightly that now got a wrong value or an error. We ran them with four clients on one pool:

| Find | 0.7.0 | Filling what the text changes (91a3c143) | Observing (5e5d9978) | Assignments (e2c66a76) |
| --- | --- | --- | --- | --- |
| scripts-1: a lazy set-up loads its data twice | Right | Right | Wrong | Right |
| scripts-2: a list of closures is replaced by the peer's | Right | Right | Wrong | Right |
| scripts-3: a dict with object keys loses entries | Right | Right | Wrong | Right |
| scripts-4: a chunk's calls share an imported global | Right | Wrong | Wrong | Right |
| scripts-5: an argument becomes the module's own object | Right | Wrong | Wrong | Right |
| scripts-6: six kinds of change are missed | 5 wrong | 5 wrong | 6 wrong | 3 wrong |
| scripts-7: the script's own lazy set-up is skipped | Right | Wrong | Wrong | Right |
| scripts-8: an unused module seeds every call alike | Right | Wrong | Wrong | Right |
| scripts-10: a copy needs its module, in a pool with no file store | Right | Not run | Fails | Right |

The tester ran the first and third cell of the last row.

**Cause.** Half of a module's state is worse than none. Whatever sends a module's whole object also replaces its members, brings a lazy set-up's data without its flag or the reverse, and joins objects that were copies.

**Fix.** Observing and filling are both undone. What stayed was the part that moves only what the script's author wrote (`_module_changes.py`):

- An assignment by name or constant key is made again on the peer, at that one place. It stays behind if the call's own code assigns there too.
- Sentinels and the objects of `sys` stay their modules' own. They have no content to send.
- A peer imports only those further modules that the script imports and never names. It does so after the call's own, and puts the generators of `random` and NumPy back.

**What else was weighed.**

| Design | Why not |
| --- | --- |
| Keeping the filling, with a process for each call and a copy for arguments | A filled object's members are still copies, so `ALL[0] is FIRST` turns false where 0.7.0 had it true. |
| Filling only containers of plain values | After `DB.update(port=1)`, the lane's readers would get the password that the module had put beside it. |
| Raising for a change that cannot travel | A `TABLE.clear()` before a lazy set-up looks the same, and 0.7.0 answered that rightly. It is a warning instead. |

These three were argued from the tests above, and not built.

## Back to what 0.7.0 sent

A fifth model tester found six more programs that 0.7.0 answered rightly, and the assignments did not.

| Id | How it showed |
| --- | --- |
| last-calls-1 | An assignment in a branch that was not taken sent the caller's default, which could be a path or a secret. |
| last-calls-2 | After `config.MODE = config.EXACT`, the call had a copy, so the two differed. |
| last-calls-3 | The script reset a flag, a method set it again, and it travelled without its data. |
| last-calls-4 | An entry that the peer could not load failed a call that never read it. |
| last-calls-6 | A module that the script imported first was imported last, and overrode the call's own. |
| last-calls-7 | Assignments came after the imports, so a module was parted from those that import from it. |

We wrote one more narrowing, and did not finish running it. It sent only numbers, texts and `None`, only while a frame of the script was at a later line of the assignment's block, and only if a literal was still the value. It still could not order an assignment among a peer's imports: a module that the call imports late would see a value that the script's never saw. Four mends in a row had each been broken, so we stopped.

**Now.** A call sends no change to a module, and imports only what it needs. Sentinels and the objects of `sys` stay their modules' own. The client warns of each change in the script's text to something of its own modules that the call leads to.

**Open again, as in 0.7.0.** A call lacks its program's changes to modules (N17, recheck-fronts-3, scripts-6). What it does to its copy of an imported object does not reach the module (fronts-2). A module that it does not need registers nothing (fronts-3). `test_like_a_local_pool.py` and `test_own_modules.py` have the expected failures.

**Tests.** The ordinary tests of `test_own_modules.py` hold the programs that the mends broke. Their first versions were seen to fail with the client of 5e5d9978 or e2c66a76, but for that of last-calls-6.

**A sentinel's module seeded every call (last-calls-11).** A model tester found this after the last undoing, and it was new since 0.7.0. To keep a sentinel its module's own, a peer imports that module. If the module seeds `random` at its import, all calls then drew the same number. The peer now puts the generators of `random` and NumPy back after that import. Using the module's sentinel only where the call imports it anyway would miss an import inside a function. `test_a_sentinel_brings_no_module_that_seeds_every_call` failed before. The module's other work at import still runs, as the changelog says. No tester has tried this mend.
