# Checks after a Python call

**The problem.** The client guessed before a call whether a copy would do, by reading the call's code. Each tester found another way past the guess: a generator in a closure, a write by `np.add.at`, a table in an object, or `os.path.exists`.

**The design.** The peer looks at what the call really did. `_checks.py` has small generators that run up to their first `yield` before the call, and to their end after it. Only a call that needs one carries it.

| Check | What it compares | Who judges |
| --- | --- | --- |
| Shared memory | A checksum of the copy, before and after | The peer |
| Generators | The state of each that was copied, before and after | The caller refuses a second call that drew from the same state. |
| Tables | Checksums of a global's texts, sorted and as they are | The peer |
| The working folder | The paths that were missed | The caller refuses the call if its own folder has one. |

One walk over what a global holds serves both generators and tables, and replaced the rules for lists, dicts and classes. The rules that move a named generator on stay, as a call that works is better than one that is refused.

**Other options.** None of these was built.

- Refusing every draw from a copy would stop `RNGS[i]`, where each call has its own. Moving all copies on would change that program's numbers in silence.
- Refusing every missed path would stop the libraries that look for optional settings in the working folder.
- Dangling links for the folder's names would show any process's lookup, by their times of access. That fails on `noatime`, and costs a link for each name in each task.

**Cost.** These are medians of two runs each, on three shared cores and a local pool, before and after.

| Call | Before | After |
| --- | --- | --- |
| `submit(abs, 1).result()` | 22.6 and 29.7 ms | 22.1 and 23.1 ms |
| A `map` of 20,000 such calls | 594 and 754 ms | 649 and 729 ms |
| One that imports a table of 200,000 texts | 157 and 194 ms | 171 and 179 ms |
| The sum of a memmap of 100 MB | 474 and 483 ms | 674 and 714 ms |
| `os.path.exists` in a call | 0.9 µs | 1.1 and 1.6 µs |

**A longer `map` showed what that one hid.** Over 50,000 small calls, the rate had fallen to under half of 0.9.0's. After each call the peer listed every folder down to the stand-in, and each listing went through the audit hook. Now each folder has a fixed time of change, and is listed only if that has moved. The hook is a plain function too, as Python looks for an attribute on it at every event, and a bound method answers by raising.

| On one pool and four shared cores, three runs in turn | 0.9.0's client | With the listings | Now |
| --- | --- | --- | --- |
| Thousands of calls a second by `map` | 46, 46, 58 | 20, 22, 27 | 34, 39, 40 |
| CPU of all programs for each, µs | 60 to 72 | 130 to 185 | 88 to 103 |
| One call by `submit`, median, ms | 21 to 24 | 27 | 24 to 26 |

The rest is the price of the checks. A task's stand-in costs it 2 to 3 ms, against one with a `cwd` of its own. That is a folder for each level of the program's path, and 75 more page faults after the fork.

Later the folders were looked at only after a call that had raised an event for a file, and once at the chunk's end. A `map` of 200,000 small calls then cost its peers 17 to 24 µs of CPU for each, against 34 to 54 before and 15 to 24 with 0.9.0's client. That was three runs in turn on three crowded cores, where rates were too uneven to compare. A task of one call still used 5.7 to 10 ms, against 4 to 5.4.

The program that goes with each task grew from 10,074 bytes to 10,933, and a call of 250 KB no longer fitted. Short names for its constants, and no repeated imports, brought it to 10,591.

**What is left.** A call that seeds a hidden generator itself is refused like one that draws. What the caller refuses has succeeded as a task, so [its job stays open until then](bugs/a-follower-started-before-a-call-was-refused.md).

**Libraries' settings.** A trial compared all modules' globals before and after each of ten changes, with NumPy and PyTorch loaded. It saw four, and missed such as `np.seterr` and `csv.field_size_limit`, which are kept in C or in a context. Four of eight harmless calls, such as `re.compile`, looked like changes. One look at the 38,000 globals took 16 ms. So nothing was built.
