# A peer checks what the Python client could only guess

**The problem.** The [check of changed modules](changed-modules.md) let two things through on the word of the program's text: a change that the initializer *may* make, and a global that *looks like* a cache. So a call gave a wrong value, with no error, if the initializer skipped a setting, if a cache's file had changed, or if the cache was changed by `exec`. Nobody looked into `functools.cache` or `cached_property` at all.

## Initializers

The guess is deleted. A call now carries the paths that the program has changed, such as `config.SIZES['a']`. The peer takes a digest of those globals before and after the initializer, and fails the call before it begins if one path is untouched. It checks imports and their order by `sys.modules`.

We do not compare the values with the caller's. An initializer exists to give each process its own connection, and may load another file on purpose. The price is that one which writes exactly the imported value is refused.

The old way to let a harmless counter through was to pass its module in `initargs`. That was the guess itself, so `fresh_modules` now says it outright.

## Caches

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Refuse every filled cache | It is sound, and deletes 290 lines. It refuses whoever tries a function once and then maps it, as 0.8.0's manual allows. |
| Send the cache | A flag for a lazy set-up would arrive without what it stands for. Four mends failed so. |
| Take a digest on the caller whenever a filler returns | It needs no peer, but slows each call of the user's memo, and misses a changed file. |
| Compare on the peer, and delete the reading of text | A counter that the script raised to 1 ends at 1 on the peer too. Equal states prove nothing unless the code only fills. |
| **The text admits a cache, and the peer compares it after each call** | Chosen. The text can now only refuse more. |

- **The comparison has three sides.** An entry differs only if the peer has changed it since its import, and the caller has a third value there. So memos, tables of slots and lists of -1 may be filled in part on each side. A cache inside a cached object is compared apart, or a tokenizer with its own memo would always differ.
- **A cache that stays empty** may have been read so. The call fails then if some of its code names the cache on a way that calls no filler first.
- **The hashes have a key,** which travels as a sealed variable. Otherwise the lane's readers could guess a cached password from the task.
- **The code travels only with a call that needs it.**

**What it costs users.** The refusal comes after the call has run. A cache that rightly differs between machines, such as `device()`, is refused too if the script has filled it, until its module is in `fresh_modules`. Nothing tells that from a stale setting.

These are CPU times of pickling one call, from single runs on a busy machine with Python 3.14.

| The call reaches | Before: first, later | Now: first, later | Its pickle, before and now |
| --- | --- | --- | --- |
| Eight small caches | 24, 3 ms | 35, 2 ms | 0.1 and 5 KB |
| A cached dict of 100,000 words | 4, 1 ms | 825, 8 ms | 0.7 and 5 KB |
| A memo of 100,000 entries | 21, 5 ms | 742, 16 ms | 0.6 KB and 1.6 MB |

So a memo of over about 14,000 entries needs the file store or a shared folder. Rich and pyparsing, taken for a program's own, are still sent, and Jinja is still refused.

## What the try did not end

Each has an expected failure in `test_changed_modules.py`.

- **A library's object counts only by its class,** but for arrays and the standard library's values. Hashing its pickle was rejected by reasoning: pickles differ between processes by addresses, padding and inner caches, so sound programs would fail after their work.
- **A function can tell that it found its cache empty,** as `is_first()` does. Both sides end in one state, and it has the shape of a lazy set-up, which must run again on a peer. Only refusing every cache would end this.

## A trial by someone else

A tester ran 75 small programs on three real peers, and compared their values with a local run's and with what 0.8.0's client gave.

- **Mended wrong answers.** A cache of `functools` was not seen behind `staticmethod`, `classmethod` or a decorator that uses `wraps`. NumPy's integers counted only by their class, and a compiled pattern only by the 200 characters of its `repr`.
- **A mended slowdown.** The peer unpacked the caller's hashes during a chunk's first call, so that call looked slow and ended the chunk. With a memo of 200,000 entries, a `map` of 2,000 calls became 1,274 tasks, and had not ended after 90 s on three crowded cores. They are now unpacked as the call loads. Such a map then took 33 tasks and 6.7 s, against 1.3 s with 0.8.0's client.
- **Open wrong answers,** each with an expected failure: a dict that differs only in its order, and an entry that the call itself evicts.
- **Sound programs that 0.8.0 ran are refused** if the script has tried their function first, and a cache holds a time of loading, a temporary folder, a scratch array, a list made from a set, or a model that notes its last input. `fresh_modules` lets them through. A table of indices made from a set, which gave 0.8.0 a wrong answer, is rightly refused.
- **An initializer's value wins in silence** if the script sets the same global to another value later, as in a local pool that spawns.
