# How long `allot submit` takes

**The problem.** Scripts call `allot submit` in loops, and the aim is 250 ms. Each call is a new JVM that parses options
with picocli, builds Jackson's serialisers and makes one request.

**Every figure before "An ahead-of-time cache after all" is from a 32-core AMD EPYC VM that other work kept at a load of 35 to 250.** They are means of 10 runs
against a real local pool. Compare them only within a table.

## What mattered most: the exit

The client ran each request on a virtual thread, so that an interrupt could end a write to a paused peer. Wall time
stayed near 1 s whatever was done about class loading, which I put down to the load. It was only when the load fell, and
a bare JVM took 43 ms against our 850, that I suspected the exit: a JVM waits about 300 ms for threads in native code,
and socket I/O on a virtual thread starts such threads. A pooled platform thread does the same job.

| load 48 | wall | CPU |
| --- | --- | --- |
| Virtual thread (`d9ee4fe`) | 844 ms | 1,064 ms |
| Platform thread | 486 ms | 1,078 ms |
| The same through `./allot`, measured next | 432 ms | 1,009 ms |
| The same with `ALLOT_URL` set, so no local pool to look up | 395 ms | 886 ms |
| `java -version` | 38 ms | 58 ms |

The launcher's checksum of the sources is lost in this noise.

## Class archives

Samples of the main thread put about 36% in picocli and 45% in Jackson and the request, with a third of it all in class
loading. CPU time at a load of 150 to 250:

| archive | CPU | picocli's classes left out |
| --- | --- | --- |
| None | 1,269 ms | all |
| Ahead-of-time cache (`3ea837b`) | 1,176 ms | yes |
| The same without class linking | 1,074 ms | 168 |
| Dynamic archive (`b7e6e59`) | 946 ms | 138 |
| Static archive | 919 ms | 133 |

picocli is compiled for Java 5, and classes that old can be archived only if nothing links them while the archive is
made. I moved to the dynamic archive believing that it took them, and its commit says so; that was wrong. A static
archive whose list leaves out the entries that link them does take them all: 823 ms of CPU against the dynamic one's 878
in a run of their own, which is near the noise. It shipped first. The JVM checks it against the jars, so unlike the
ahead-of-time cache it cannot run stale code. The price is that a copy which changes the jars' times loses it.

## Also done, and not measured alone

Only the command that was asked for is modelled. Jackson is prepared on a second thread while picocli parses; on a
saturated machine this showed no gain. About half of the CPU is the compiler thread, but `-Xint` made wall time worse.

## An ahead-of-time cache after all

The cache had lost only because it left out picocli, and with it every class of ours that touches picocli. The build now gives
picocli's classes the stack maps that they lack (`LibraryJars`), and trains on [a real pool](cold-peers.md).

These are medians of 11 calls, taken in turn on an otherwise quiet 8-core machine whose speed varied between rows.

| change | without | with |
| --- | --- | --- |
| Jackson and the local pool's file prepared on other threads | 369 ms | 319 ms |
| No compiling from the training's profiles, and one compiler thread | 319 ms | 294 ms |
| The first URL made on another thread, as it opens all 50 jars; the local pool's look-up trained | 295 ms | 263 ms |
| Reflection through the JVM, with no generated code | 263 ms | 241 ms |
| The cache itself, after all of these | 443 ms | 238 ms; 251 from a checkout |

A bare JVM took 44 ms beside the last row. Later, when it took 21, that row was 223, 117 and 126 ms.
At the slower speed, most other commands took 214 to 259 ms, `--help` 308, and `ledger`, which waits for
the pool, 339. Much of what is left is the JDK generating a proxy class for each kind of annotation, which the cache cannot hold.

## Only reasoned about

Hand-written JSON and option parsing for `submit` would remove most of what is left, at the price of writing both twice.
A native image needs another toolchain.
