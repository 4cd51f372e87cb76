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
