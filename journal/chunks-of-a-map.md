# The chunks of a map

**The problem.** `Executor.map` made a task of each call, at 63 a second where Ray made 2,878. Even with [a warm interpreter](warm-interpreters.md) a task costs 3 ms or more, and a small call microseconds. Choosing chunks had been [left out](python-calls.md), because a sweep's first points are often its cheapest.

## How large

Only the last was built.

| Option | For and against |
| --- | --- |
| A fixed number of chunks, as in `multiprocessing` | Fifty long calls in one chunk run one after another. |
| Time the first calls and grow, as joblib does | The same, when the long ones come last. Most calls also wait in the caller, where the scheduler cannot see the demand. |
| **Send 32 chunks at once, and let a chunk hand back what it has not begun after 0.2 s** | Chosen. It needs no guess about the calls or the pool. |

A rest is split into at most 16 chunks, or one slow call among quick ones would turn hundreds into tasks of their own.

Handing back only at a chunk's end still keeps its calls behind one long one. So a timer prints the count at the cutoff, and the caller reads running chunks' output twice a second. With five calls of 5 s after 315 empty ones, on six slots, that alone took the map from 10.9 s to 6.9 s.

Between a chunk's end and the sending of its rest, the job would look finished. So the caller keeps a part of the job open meanwhile. A chunk under `job rerun` has no caller, and makes all its calls.

## What a call shares

A plain loop over a chunk gives other values than a local pool, which pickles the function and the arguments for each call: `partial(f, [])` would keep its list, and a result that a later call changes would come back changed. So the function is pickled once, but loaded again for each call, and each outcome is pickled at once. A function with a global generator is pickled for each call, so its numbers do not depend on the chunks.

Imported modules are still shared, as in a local pool's worker. A fork for each call would end that, but at 1.4 ms it is slower than Ray.

If a chunk's process dies, all its calls fail. Running them again one by one would find the culprit, but would silently repeat the effects of the others.

## Measured

On two busy cores, as medians of three, in calls a second:

| | |
| --- | --- |
| 0.6.0, 50 calls | 10 |
| Warm interpreters alone, 500 calls on a new pool | 59 |
| Chunks alone, 10,000 calls | 2,020 (1,270 to 2,602) |
| Both, 10,000 calls | 10,434 (5,851 to 11,228) |
| Both, 3,000 calls, in two runs | 2,895 and 4,057 |
| Dask, Ray and a local pool, 3,000 calls | 619, 1,447 and 12,261 |

The second row is one run. Uneven calls pay for being handed back. With 600 calls of Pareto's times and a floor of 0.33 s, allot took 1.0 s, Ray 0.8 and a local pool 0.43. With two calls of 2 s at the end, it took 3.4 and 4.3 s, Ray 2.4 and a local pool 2.05.

While three peers were killed and three paused, 3,600 uneven calls by `map` and 420 by `submit`, in two lanes, all gave the right values.

## The size of a chunk

These details held when the manual was shortened for 0.9.0.

`submit` makes a task of each call. `map` puts short calls together in **chunks**, and makes a task of each chunk. Each call still has its own outcome, and its own copy of the function, the globals and the arguments. A chunk begins no further call after 0.2 s, or up to 5 s if it was slow to start. Your program sends the rest again in smaller chunks, so long calls soon have a task each, and hold up no other call's value. If your program dies before that, the job stays open.

The calls of a chunk share a process, as those of a local pool's worker do. So they share imported modules, the working folder, a log and a charge. That process has one thread of allot's own. If that process is killed, as for lack of memory, they all fail. With an `initializer`, they also share the function and the globals that it has set up.

| To get | Give |
| --- | --- |
| A task and a process for each call | `chunksize=1`. That is the default if the request has `time_limit_ms`, `retries`, `at_most_once` or `after_each`. |

`n_jobs=-1` stands for the pool's slots, and is the default. With `n_jobs=1`, joblib makes the calls in your own process. More than 250 KB of data needs a file store or a `shared_folder`. Numerical libraries get a thread for each of a task's slots. Calls that use a global random generator are not batched unless you give `batch_size`, so a seeded run repeats.
