# A call carried its script's environment (calls-2)

**Found by.** A model tester of the clients.

**How it showed.** A script imported `environ` from `os`, and its function read one variable. The call saw the script's value and not the task's. Once a call had raised, a read-only token could read the admin token out of that task's input.

**Cause.** `environ` was one more global, and cloudpickle copies it whole. A task's input is never sealed. There were two more ways out: a copy such as `{**os.environ}`, and the globals that go along unnamed when a function uses `eval`.

**Fix.** In a function or class, `os.environ` and `os.environb` go by name. As an argument they are refused, as a local pool refuses them. A pickle with the names and values of half of the variables is refused as a copy. An unnamed global stays behind if it holds a secret's value or equals another long value, and says so when it is used.

**What else was weighed.** Listing `environ` among the pickler's singletons is one line, but outcomes use that list too, so a call that returned `os.environ` would have given the caller's own. `persistent_id` would see each plain dict, but costs a Python call for every object, so only the trial of unnamed globals uses it.

**Cost.** Three searches through each pickle, but not through its large arrays. A program that passed a copy on purpose must use the request's `env`. A value that a function names, or gets as an argument, still travels unsealed.

**Tests.** `test_private_environment.py`. All three failed before.
