# Trying the senders

A model that had written none of the clients tried them on real local pools, just after jobs became records. The author suspected the first two findings. Each fix has a test that failed first.

## A shorter generator closed a longer one's part

A generator gave 13 tasks and raised. A second gave the first 7 of them and ended, and the job was whole. Both parts were named after the job's first key, and closing `X/n` closes every `X/*`. A generator that was still running lost its part in the same way, for good, as a closed name never opens again.

| Option | For and against |
| --- | --- |
| Only a generator's own client closes its part | It is never wrong, but a program that crashes and is run again would wait for ever. Not built. |
| Round the count of keys, so that a repeat can close every name that it might meet | A run that is a little shorter would still close it. Not built. |
| **Name the part after all the keys so far, anew with each request** | Chosen. Each request opens the new name and closes the last, in one change to the record. A repeat passes through the same names, at no cost. |
| **Read the open parts at the end, if the pool had some of the tasks** | Chosen too. A repeat that skips an earlier job is cut into other requests, and meets none of the names. It keeps 8 bytes a task to know them. |

Three things are left.

- A slow generator looks like a dead one. If another passes it and ends, the job is whole until its next request. A lease would not settle that, as a paused program misses its lease too. This is a known issue.
- A repeat must give the keys in the same order. Otherwise the job stays open.
- The pool remembers 100 closed names. A copy of a request that arrives over 100 requests late would open its part again, until the call is repeated or the job is closed. That is reasoned, and was not tried.

## A rerun that stopped between lanes read as succeeded

A relay let the first lane's rerun through and refused the second's. `cc.rerun-1` was then listed as succeeded, in one lane. The command line now opens a part in all lanes first, under the stem that the pool closes when it has sent that lane's tasks. The pool had to learn that a job with no tasks is not "another job of that name". If it refuses the rerun outright, the command line closes those parts, so no empty job stays.

A program that calls `/v1/jobs/rerun` for each lane still gets jobs that are not siblings.

## Classes, against a forked `ProcessPoolExecutor`

There were 29 small scripts, with dataclasses, enums, ABCs, generics, named tuples, metaclasses and registries, on Python 3.11. At first 16 gave the same value, 5 gave an error, and 8 gave another value.

| Another value | Cause | Now |
| --- | --- | --- |
| A subclass's `n = 0` followed its base's later changes. With two bases, another class's method ran. | cloudpickle drops an attribute that is the same object in a base. | Mended |
| `isinstance` was false for a class given to `Sequence.register`, or to a subclass's `register`. | The registry was in a class that did not travel. | Mended for the script's classes, `collections.abc` and `numbers` |
| A named tuple had a `__dict__`. | Tuples got no `__slots__`. | Mended |
| A counter in `__new__` was one too high, and a tuple's field was changed twice. | A fork inherits globals, and `pickle` makes them again. | Known issue |
| `globals()[name]` lacked a class. | Only what the code names travels. | Known issue |

The first try at slots broke `typing.NamedTuple`, which refuses them. The scripts caught it. A private slot, such as `__code`, was an error, and now works. `NewType`, `singledispatch`, `get_type_hints` of a name in text, and a singleton that its own class holds are still errors.

## What held

- Calls of two executors hashed text alike, and ordered a set alike.
- With all three peers paused for about 7 s, five futures were cancelled in 10 ms, one of them running. The other calls gave their values afterwards, and shutdown took under 2 s. Both jobs failed, with no task left, and their followers were cancelled. None of the three cancelled calls that would have left a file did. That was one run.
- An array was extended, and a changed command was refused with nothing sent. An array of 20,000 whose sender was killed was finished by the same command, and by one with more indexes.
- The deleted `RerunTest` had one rule: a result that names no lane is not rerun in a later lane of the same name. No story took that through the pool's rerun. `FormatTest` now does, and it passed at once. The converse, such a result in a lane that had itself taken over a name, is tested only as a resend.

## Where an array differs from 0.6.0

Its manual let a submission complete a half-sent one. Now `--array 10000-19999` after a half-sent `0-19999` leaves the job open, though it has every task, and so does `0-39999` after `0-39999:2`. The command says so, and repeating the first command or `job close` ends it. Meanwhile the job's count of missing tasks is stale: it was 15,000, with none missing.
