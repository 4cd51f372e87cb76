# JVM flags: one set for an idle peer and a busy one

**Problem.** The same flags must give an idle peer 100 MB, a lightly loaded one short pauses, and a busy one a cheap
collector.

Everything here ran on real processes on a 32-core machine that other jobs kept at a load between 28 and 180, one run each.
Memory figures hold up under that, pauses and CPU only roughly, and start waits not at all.

- *Idle*: a peer with no replica in a pool of five or six, about 25 s after it joined.
- *Light*: 8 peers of 400 slots under the main job's streams, about 390 tasks a second.
- *Busy*: 4 peers of 400 slots with 50 ms tasks, which could finish 32,000 a second.

## Collector

| light load, machine at 68 to about 110 | median young pause | resident, median |
| --- | --- | --- |
| **Serial, 6 MB young** | 3.4 ms | 193 MB |
| G1, 5 ms goal | 9.8 ms | 217 MB |
| ZGC | none to speak of | 480 MB; 1,100 MB when busy |

ZGC has the right pauses and cannot fit 400 peers on a machine. With the machine at 55, Serial's median pause was 2.0 ms.

## A wrong guess about how the heap grows

The plan was a 5 MB young generation that grows at the first full collection, which a busy peer would soon need (commit
4600c76). On JDK 25 it never came. Serial expands the old generation up to `-Xmx` rather than collect it, so busy peers kept
their 5 MB and filled 400 MB with garbage.

| machine at 28 to 38 | busy: tasks a second | collector, share of a core | resident | idle: resident |
| --- | --- | --- | --- | --- |
| Serial, left alone | 23,800 | 15% | 622 MB | 105 MiB |
| Parallel with one thread, which adapts by itself | 24,600 | 2% | 281 MB | 118 MiB |
| **Serial, and a full collection when the heap has doubled** | 24,800 | 2% | 299 MB | 105 MiB |

`HeapKeeper` is those few lines. Each busy peer had one such collection, of 60 to 90 ms. Parallel needs no code and is as
good when busy, so it is the one to take if 13 MiB on idle peers stop mattering.

## Compiler

| busy, machine at 38 to 44, before `HeapKeeper` | tasks a second | CPU a task |
| --- | --- | --- |
| **Tiered, as it comes** | 23,800 | 0.21 ms |
| C2 only for code ten times as hot | 16,100 | 0.26 ms |
| C1 only | 15,000 | 0.28 ms |

The default stays, at a price: under light load C2 took 9 s of CPU from each peer in its first minute, and 2 s from an idle
one. With the machine at over 200, C1 alone finished twice as many tasks as the default, as C2 never got to finish. For
hundreds of peers on one machine, add `-XX:TieredStopAtLevel=1`.

## Idle memory

| step | resident | proportional share |
| --- | --- | --- |
| First flags; RocksDB loaded, and native memory tracking on | 176 MiB | 142 |
| Two compiler threads, native heap trimmed, two malloc arenas | 117 | 82 |
| RocksDB not loaded, 5 MB young, no limit on arenas | 108 | 81 |
| Netty on `Unsafe` | 105 | 79 |

The first step was nearly all compiler scratch memory that malloc had kept. The target of 100 MB is missed. What is left is
the JVM's library and class archive (32 MiB), about 30 MiB of metadata for 5,500 classes, 14 of heap and 6 of code.

An ahead-of-time cache, trained on a real peer, halved the main thread's start (1.4 s of CPU to 0.7) and cut the protocol
thread's first half minute from 1.1 s to 0.6. It added 11 MiB resident, and needs a training run in every build, so it is not
used. It is the next thing to try for 4,000 peers starting together.

An idle peer's protocol thread woke 14 times a second and took 1.2% of a core after 25 s, and 0.55% after 200 s, once more
of it had been compiled.
