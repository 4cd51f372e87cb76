# JVM flags: one set for an idle peer and a busy one

**Problem.** The same flags must give an idle peer 100 MB, a lightly loaded one short pauses, and a busy one a cheap
collector.

The first three sections and the first table of memory ran on real processes on a 32-core machine that other jobs kept at a load between 28 and 180, one run each.
Memory figures hold up under that, pauses and CPU only roughly, and start waits not at all.

- *Idle*: a peer with no replica in a pool of five or six, about 25 s after it joined.
- *Light*: 8 peers of 400 slots under the main job's streams, about 390 tasks a second.
- *Busy*: 4 peers of 400 slots with 50 ms tasks, which could finish 32,000 a second.

## Collector

| light load, machine at 68 to about 110 | median young pause | resident, median |
| --- | --- | --- |
| Serial, 6 MB young | 3.4 ms | 193 MB |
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
| Serial, and a full collection when the heap has doubled | 24,800 | 2% | 299 MB | 105 MiB |

`HeapKeeper` was those few lines. Each busy peer had one such collection, of 60 to 90 ms. Parallel needed no code and was as
good when busy, but cost idle peers 13 MiB. It won [later](#the-parallel-collector-after-all).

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

An idle peer's protocol thread woke 14 times a second and took 1.2% of a core after 25 s, and 0.55% after 200 s.

The [ahead-of-time cache](cold-peers.md) then made the miss larger, and I took that for the sake of failover and start-up.

| idle, in MiB | resident | proportional share, with others like it |
| --- | --- | --- |
| No cache, C1 only | 93 to 95 | 67 to 69 |
| No cache | 105 to 109 | 76 to 82 |
| A cache of classes that are not linked, and so without profiles | 108 | |
| The cache, without compact object headers | 114 | |
| The cache, Serial | 116 to 122 | 69 to 71 |
| **The cache, Parallel** | 119 to 121 | 71 to 76 |

Only C1 alone meets the target, and it loses 37% of throughput. The cache's file is resident whole, 55 MiB, and half of that is clean
pages that peers on one machine share. Unmapping those after the start would lower the figure and free nothing that the kernel
cannot already take, so I did not.

With the JVM's own timers slowed, the whole idle process takes 0.37 to 0.43% of a core in its sixth and seventh minutes. In its third,
20-second samples ranged from 0.36 to 1.45%, as C2 was still at work.

A peer that serves HTTPS also kept 6 MB of Bouncy Castle's jar digests on the heap. The build now removes them.

## The parallel collector after all

These ran as in [cold peers](cold-peers.md): compare only within a row.

I first kept Serial and gave peers with replicas a larger young generation. That traded many pauses for longer ones: 1.3 ms at 5 MB,
about 4 ms with 70% of the heap free, and 11 ms with 85% (`b7d6898`), on a host that was slower for the last two. Busy peers stood
still for a tenth of their time.

| | Serial with `HeapKeeper` (`89ebfc6`) | **Parallel, 3 threads** |
| --- | --- | --- |
| Light, two pairs: median young pause | 3.9, 4.5 ms | 1.5, 1.8 ms |
| The same: median wait | 5.6, 6.8 ms | 3.6, 4.8 ms |
| The same: p99 wait | 14.2, 19.2 ms | 11.5, 14.9 ms |
| Busy, slow host, both with `HeapKeeper`: tasks a second | 39,000, 38,400 | 42,600, 44,000 |
| Busy, no limit on the young generation | 40,000; 517 MiB | 39,700; 1,060 MiB |
| Busy, fast host, young generation of at most 128 MB | 83,000; 607 MiB | 85,900, 86,700; 710 MiB |
| Three peers on one core: median young pause | 1.7 ms | 3.7 ms |

For the last row's sake the JVM now picks the number of threads, and takes one on one core. One busy run with that gave 82,800 a second,
so the sure gain is in the pauses, not in throughput. Huge pages saved 3 to 8% of the protocol thread for 10 MiB, and promoting
survivors sooner gained 3 to 5% with no less time in pauses. Both were within the noise, and neither is used.

## When the training is skipped

These details held when the manual was shortened for 0.9.0.

The JVM's flags are in `conf/`, and `ALLOT_JAVA_OPTS` overrides them. A worker-only peer leaves its CPU to its tasks, and optimises only its ciphers and hashes. So do the peers of `allot up`, if they have fewer than two cores each. The JVM's training is in three `.aot` files in `lib/`. A JVM skips them, and starts more slowly, if it is another build, uses ZGC or has a heap over 32 GB. **If you replace a jar by hand, delete those files**, or the JVM may run the old classes.
