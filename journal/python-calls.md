# Python calls as tasks

**The problem.** A sweep had to be written as a command, with its own way to pass a point in and a number out, and a failure came back as an exit code.
Python users expect `concurrent.futures`. A task takes 256 KiB of input. Its result holds 4 KiB of text on three disks, and up to 8 MiB more stays on the one peer that ran it.

## What runs on the peer

Only the first option was built; the others were reasoned about.

| option | for and against |
| --- | --- |
| **One task and one Python for each call** | Chosen. Every promise, limit, log and listing then holds for a call. It costs a start of Python. |
| Long-lived workers that take calls over a socket, as Dask has | A call would cost a millisecond. But a worker holds its slot while idle, the peer must reach the caller, and a call is no longer stored. |
| `python -m allot.worker` | Every peer needs the package in the caller's version, and imports `ssl` and `http.client` for nothing. |

The program that makes the call travels with it, compressed, so the two ends cannot differ, and a peer needs only cloudpickle. That is an optional
dependency: 0.4.0's client installs with no registry at hand, and it still does.

**Measured** with `clients/python/benchmark.py`, on 4 peers of 2 slots held to 8 cores of a 32-core VM whose load was over 30, one run:

| | |
| --- | --- |
| One call, from `submit` to its value, median | 128 ms, of which starting Python and importing cloudpickle is 65 |
| 10,000 calls, a task each | 66 a second; 0.9 ms of the caller's CPU for each |
| 10,000 calls, with `chunksize=100` | 4,300 a second |

**The floor** for a task of its own is starting Python and importing cloudpickle, which a function from the caller's script needs in order to load. In CPU time, as medians of 30 in two alternate rounds on a loaded machine, that is 69 to 72 ms. A call took 84 and 88 ms, and 73 and 75 once it no longer imported `pathlib` and `hashlib`.

So only sharing a process would help further. Having `map` choose a chunk size from its first calls' times was considered and left out. In a sweep the first points are often the cheapest, and fifty long calls would then run one after another, under one time limit. Later, [warm interpreters](warm-interpreters.md) and [chunks that hand calls back](chunks-of-a-map.md) did both.

## The way back

The outcome is the last line of standard output, in base64. Before the call, descriptor 1 is pointed at standard error, so prints from C code and child processes stay out of it too.
Raw bytes would raise the limit from 6 MB to 8, but a result holds text, so every outcome would then rest on one disk and cost a second request.
As it is, an outcome of up to 3 KB arrives with the feed of results.

A larger one is lost if its peer dies before it is fetched. The call is then sent again, at most twice, as it could have run twice anyway; `at_most_once` [needs a shared folder](bugs/value-of-a-call-that-cannot-run-again.md).
Following the output, as `submit --wait` does, would lift the limit, but needs a reader for each running task. A `shared_folder` lifts both limits instead.
The task or result carries the file's SHA-256, since loading a pickle runs code, and others may write to that folder.

## Exceptions

Pickle rebuilds an exception by calling its class with `args`. That fails for a constructor with other parameters, and in the standard `ProcessPoolExecutor` it breaks the whole pool.
Here the nearest built-in class makes the object, and the fields are then set, unless the class has its own `__reduce__`. tblib does this too, and rebuilds traceback objects, but
would be a second package on every peer. The standard library replaces `__cause__` with the traceback's text. Here the real causes are kept, and the text comes after the last.

## Cancelling

A standard future cannot be cancelled once it runs. Here that would leave no way to stop a ten-minute call, and the caller does not even know when one starts. So a future can be cancelled until it is done.
When an executor is shut down and wants none of its calls, as after Ctrl-C, one request cancels the job. That is safe only because each executor makes up a job name of its own.

## Edge cases of what travels

These details held when the manual was shortened for 0.9.0.

- A call of over 250 KB after compression, and an outcome of over 6 MB, go through the pool's file store. `submit` then returns once the call is stored, and an array that many calls get is stored once. `shared_folder=DIR`, a folder that both you and the tasks can read and write, takes them in place of the store. With neither, those sizes are the limits.
- Unlike in the standard library, cancelling also kills calls that have started. Ctrl-C in a `with` block cancels them all. Threads that a call leaves behind end 2 s after it. A process that it leaves running fails the call, unless the request has `kill_leftovers=True`.
- The job stays open until `shutdown`, `seal()` or the program's exit, so a follower waits for all its calls. If the program is killed, end the job with `allot job close`. A task that this program sends `after=[pool.job]` seals the job, and `submit` then raises. A call that raises fails the job, and so does one that is cancelled, is refused or cannot travel. If a job that the calls wait for fails, their futures raise `task_failed`.
- Futures wait out an outage. A call that you cancel meanwhile is never sent again. If the pool may have it, a task that runs `false` takes its key once the pool is back, or else the call's own task is cancelled. A future whose result expires before your program reads it fails with `not_found`.
- If the pool has a file store, your own modules travel too. Those are the ones outside `site-packages`, in folders or zip files, that your program has imported, or that an `import` in it or in them names. A package goes with its data files of up to 1 MiB each and 16 MiB in all. One of over 64 MiB or 5,000 files stays behind. So does a data file that is in no package, unless you send it.
- Calls run a module as your program loaded it, so they get an edit once you reload it. They get data files, and modules that you have not loaded, as those are at `submit`. If a module was edited between its import and `import allot`, calls fail with `cannot_travel` until you reload it. If a peer has the module at the same path as you, it still runs your code, but finds the data that lies there.
- Each call gets its own copy of the globals that it uses, as they were at `submit`. A `map` takes them at its first call, as a local pool does, so do not change them while it reads its arguments.
- Inner functions share their variables on the peer, and a view follows its dict or its plain NumPy array. Other arrays that have elements in common, such as masked ones, those of objects, or two views of one column, arrive as read-only copies. A text file that is open for reading arrives as a copy at the same position. One that is open for writing fails with `cannot_travel`.
- An object that your script took from a module, as by `from model import SETTINGS`, is the module's own if the call also reaches it through that module. It is a copy if the peer's import gives it other content, as by reading a variable. A sentinel that `object()` made stays itself.
- A random generator of `random` or NumPy that is a global of your script or of your own modules moves on with each call that uses it or is one of its methods, so calls draw other numbers, and repeat if you seed it. Any other generator, such as one in an argument or inside an object, is copied with its state. Those behind `random.random` and `numpy.random.rand` are the peer's own, so seed them inside the call.
- An object that comes back has your script's own class, without any change that the call made to the class.
- A function that uses `globals()`, `eval` or `exec` also gets the globals that it does not name, up to 150 KB of them. Using one that is too large, or cannot be pickled, raises an error that says so. A function that opens its script as a module, as by `sys.modules[__name__]`, fails with `cannot_travel`. A global with its own `__reduce__` or `__setstate__` is rebuilt by that.
- Your environment variables stay with you, because all who can read the lane see the input of a failed task. In a call, `os.environ` is the task's own, by whatever name. Give it variables with `TaskRequest(env=...)`, where secrets are sealed. A call fails with `cannot_travel` if it has `os.environ` as an argument, or holds a copy of it. A single value travels only in an argument, or in a global that the function names.
- A call has your `decimal` context and your `sys.argv`, which is sealed like a secret. Reading arguments of over 16 KB after compression raises an error. A future's callback runs in the context in which it was added.
- A call has a working folder of its own. All your calls hash text alike, and like your script too if you start it with `PYTHONHASHSEED`.
- A class that cannot be rebuilt faithfully fails the call with `cannot_travel`, as does a call that lists a travelling class's `__subclasses__`. Import such classes from a module.
