# A call was parted from its script's imports (fronts-2, fronts-3)

**Found by.** A model tester of the clients.

**How it showed.** After `from model import SETTINGS, train`, a sweep that set `SETTINGS["rate"]` and called `train()` gave `[0, 0, 0]`. An imported sentinel was not itself. A module that the script imported only for what it registers had no effect on calls.

**Cause.** A call's pickle had a copy of each global, even if that was a module's own object, and the peer imported only what the pickle named.

**Fix.** The pickle first imports those of the program's own modules that the script does. It then looks up each imported object in its module, and gives it the caller's content in place. The pickler's memo makes every later reference mean that object, as no hook is called for a plain dict or list. Objects of `sys` keep their content, since they describe the process.

**What else was weighed.** Sending only the name would lose what the script's top level had put into the object, which worked before. Binding the module's name to the copy would miss its default arguments and closures. Failing a call for a module that its peer cannot import would break scripts whose calls never needed it, so that only leaves a line in the log.

**Cost.** A call with an imported object is pickled twice. Each task imports the script's own modules, and whatever they import.

**Left.** An object with its own `__reduce__`, or one that the script reaches only inside a container of its own, is still a copy. So is a library's object under another name. A library that the script imports only for its side effects is not imported.

**Tests.** `test_an_imported_object_is_still_its_modules_own` and `test_the_scripts_own_modules_are_imported_for_what_they_register`, in `test_like_a_local_pool.py`. Both failed before. The finds' scripts and their controls hold.
