# Trying to break the check of changed modules

A model tester wrote 59 small programs, and asked of each whether its call was refused. It also took six real packages for a program's own, and used the page, arrays and `sbatch` on real peers.

## Calls that lacked a change, and were sent

| The program | Why it passed | Now |
| --- | --- | --- |
| Maps over objects or functions of its own modules | Arguments have a pickle of their own, which nobody checked. | Each class or function is checked once for a map. |
| Hands a module on, as in `read(config)` | Only a function that named both the module and the global counted. | A module that is used as a value may be read by any function of the call. |
| Imports a module only inside the call | It was not loaded, so it was not followed. | Its text is compiled and read. |
| `settings().rate = 5`, `model().fit(x)`, `patch("m.TABLE")` | A lazy object passed for a cache, as no code wrote to its name. | Changes are followed through getters, variables and parameters. |
| Fills a table lazily from a random number, a variable, or a setting that it then puts back | The rule followed only parameters. | Those sources make it no cache. |
| Numbers words by `len(IDS)`, counts, or marks keys as seen | Each asks before it writes. | A value that rests on the table is no fill. |
| Gives any initializer | That turned the check off. | It excuses only what its code may change. |

## What to do about caches

| Option | Verdict |
| --- | --- |
| Refuse every cache that is filled. | It is the only sound rule, and the shortest. But it refuses whoever tries a function once and then maps it, and three tests of programs that 0.8.0 runs rightly. |
| Compare on the peer, after the call. | It fails late, misses a count that reaches the same value, and sends a digest of what may be a secret. It was not built. |
| Read more from the text. | Chosen. It refuses all 20 such programs, but it knows functions only by name, and can still be misled. |

## Real packages

CPU seconds on a busy machine, from one run each. A call uses the package once.

| As the program's own | 0.8.0: import, call | First version | Now |
| --- | --- | --- | --- |
| SymPy, 470 modules | 0.3, 0.2 | 51, and a false refusal after 21 | 4.2, 13 |
| NetworkX | 0.13, 0.01 | 0.35, 0.23 | 0.32, 0.14 |

Each class was read again in every module that imports it, and again after each nested import. It is now read only at home, and nested imports compare only sizes and identities. Our first guess, that classes were the whole cost, left 15 s.

Once the script had used them, SymPy, NetworkX, Jinja and pydantic were refused for a harmless counter or cache, and Rich and pyparsing were not. To let any function read any module that the call had reached drew in all of SymPy, so only modules that are handed on count so.

Under pytest, a memo passed and `monkeypatch` was refused. In IPython every filled cache was refused, until the client read the cells.

## What held

- A map of 1,000 objects with an initializer gave the right values while one of four peers was killed, and each process was set up once.
- Six of the caller's limits reached a job of `sbatch`, and two that were tried reached one of `srun`.
- With 14 lanes backlogged for a minute, twice, and once with 300, `lost_ms` was 0, and no lane was unknown in 180 looks at the status.

An array that 0.8.0 had sent conflicted with the same command. See [placeholders](placeholders.md), and [false figures](bugs/false-figures-on-the-page.md) for the page.
