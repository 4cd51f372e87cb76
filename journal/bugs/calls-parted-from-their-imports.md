# A call was parted from its script's imports (fronts-2, fronts-3, recheck-calls-1 to recheck-calls-6)

**Found by.** A model tester of the clients.

**How it showed.** After `from model import SETTINGS, train`, a sweep that set `SETTINGS["rate"]` and called `train()` gave `[0, 0, 0]`. An imported sentinel was not itself. A module that the script imported only for what it registers had no effect on calls.

**Cause.** A call's pickle had a copy of each global, even if that was a module's own object, and the peer imported only what the pickle named.

**Fix.** The pickle first imports those of the program's own modules that the script does. It then looks up each imported object in its module, and gives it the caller's content in place. The pickler's memo makes every later reference mean that object, as no hook is called for a plain dict or list. Objects of `sys` keep their content, since they describe the process.

**What else was weighed.** Sending only the name would lose what the script's top level had put into the object, which worked before. Binding the module's name to the copy would miss its default arguments and closures. Failing a call for a module that its peer cannot import would break scripts whose calls never needed it, so that only leaves a line in the log.

**The first mend did harm.** A new model tester broke it in six ways. It filled every imported object, so calls that only read one replaced the module's members with copies: a generator inside it repeated, and `city in COAST` turned false. Each call of a chunk also emptied a table that the module had filled once, and `config.ACTIVE = config.LARGE` overwrote the object that `ACTIVE` had named. Now only an object that the script's text changes is filled, once in each process, and never through a name that the script rebinds. Any other is a copy, as in 0.7.0. `test_a_module_keeps_whatever_the_script_has_not_changed` covers these.

**Still open.** A changed object's other members become copies (recheck-calls-2, in part). A call's copy misses what the module's own code then puts into the object (recheck-calls-3, in part). The search for settings misses one that a call reaches through the arguments of a `map`, an object inside another or a later `from model import RATE`, and one whose module is imported inside a function (recheck-calls-5). There was no time for those. Each of the three has an expected failure in `test_like_a_local_pool.py`.

**Cost.** A call with an imported object is pickled twice. Each task imports the script's own modules, and whatever they import.

**Left.** An object with its own `__reduce__`, or one that the script changes only through a function or another name, is still a copy. So is a library's object under another name. A library that the script imports only for its side effects is not imported.

**Tests.** `test_an_imported_object_is_still_its_modules_own` and `test_the_scripts_own_modules_are_imported_for_what_they_register`, in `test_like_a_local_pool.py`. Both failed before. The finds' scripts and their controls hold.
