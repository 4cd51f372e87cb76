# How long `allot submit` takes

Short commands now run in [a resident JVM](resident-jvm.md). This is about those that start their own.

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

## HTTPS, and the jars of a peer

The aim is now 100 ms, where a bare JVM takes 24. It is **missed**. All figures above were for plain HTTP, which only a local pool speaks. Over HTTPS a call took more than twice as long.

These ran on four cores of a machine at a load of 50 to 100, where `java -version` took 54 to 56 ms. A stub answered the request. Each is the median of seven calls in turn. Compare only within a group.

| ms: wall and CPU | HTTP | HTTPS |
| --- | --- | --- |
| `f9b82265` | 261, 452 | 605, 877 |
| A cache with the classes of TLS, no list of locales, and `BigDecimal` prepared early | 248, 425 | 475, 710 |
| Also no public authorities, the curve's table made early, and options modelled on two threads | 240, 414 | 390, 741 |
| The same, compiling four times later. Not adopted. | 229, 400 | 411, 708 |
| | | |
| 0.6.0 | 245, 451 | 625, 873 |
| `f9b82265` | 273, 458 | 618, 877 |
| The changes above, with 60 jars | 255, 432 | |
| **With `commands.jar`**, after the build had grown to 96 | 240, 408 | 397, 725 |

So HTTPS gained a third, and plain HTTP a tenth of its CPU and little that shows in its time. The changes within a row were not timed apart. Profiles gave their sizes, at several speeds of the machine:

- Every `HttpsURLConnection` asks for the default TLS context, which parsed all the public authorities: 150 ms of the main thread's 420.
- The first P-256 key computes a table: 120 ms. We meant to offer only X25519, but checking the certificate needs the curve too.
- Jackson makes a `SimpleDateFormat`, which listed the JDK's locales: 28 ms of 320, and now 9.
- `BigDecimal` computes tables as it loads: 14 ms, after the reply had come.
- The first URL opened every jar: 33 ms. Commands about tasks now have a class path without a peer's libraries. They are trained on it, so a missing library fails the training.

A checkout also read all its sources for each call. It now compares their inodes, sizes and change times first, which took its scripts from 58 to 37 ms. An installation's take 12.

**Wrong guesses.** Training in a JVM that runs nothing but commands left the cache as large as it was. Huge pages and `-Xint` did not help.

**The roofline.** The JVM links all 4,000 cached classes before `main`, which takes as long again as a bare JVM. That is why TLS has a cache of its own. picocli then takes 1.5 times a bare JVM, much of it to generate proxies for its annotations. So about 3.5 times a bare JVM is spent before any of our code runs, and the aim is 4.2. Only building the options without annotations would leave room.
