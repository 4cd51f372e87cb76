# Peers that are born warm

**Problem.** In the main job each peer sees about a dozen tasks a second, and a failover's code runs once. So the paths
that decide the start wait stayed interpreted, or in the slow code that gathers profiles. Failover took 0.3 to 0.9 s where
the simulator took 6 ms.

**How it was measured.** On a virtual machine of 8 cores whose speed changed twofold from one minute to the next. I lost the
first runs to that, and then ran two pools at once, on four cores each. Compare figures only within a row.

- *Light*: the main job's streams on 5 or 8 peers of 100 slots, for 50 or 55 s.
- *Kills*: the same, with a kill every 10 s.
- *Busy*: `short-tasks` on 3 peers.

## Chosen: an ahead-of-time cache with profiles

JDK 25 can store a run's linked classes, and which methods it compiled with what profiles. A later JVM compiles those as
soon as their class is initialised. The build runs `Rehearsal`: four real peers, the common commands, a full pool and a
kill. One peer records.

| | no cache | cache |
| --- | --- | --- |
| From start to ready | 926 ms | 519, 564 ms |
| Light, 8 peers, one after the other: median and p99 wait | 3.5, 6.9 ms | 2.7, 5.2 ms |
| Light, side by side on a slow host: median and p99 | 5.4, 16.3 ms | 6.0, 16.9 ms |
| The same: the protocol thread's CPU | 10.9 s | 9.7 s |
| Kills, two pairs: p99 wait | 746, 276 ms | 167, 113 ms |
| The same: longest stall | 1.59, 0.52 s | 0.30, 0.35 s |
| One lane fills 4 new peers on 4 cores, two pairs | 11.6, 10.0 s | 7.3, 5.5 s |
| Busy: tasks a second | 23,500 | 22,900 |
| Idle: resident | 109 MiB | 116, 118 MiB |

I expected most from the healthy wait, and it gained least. A profile showed why: after 25 s, 5% of the protocol and HTTP
threads' samples were in the interpreter, and 33% in the kernel and native code. The cache pays in the first seconds
and in failures.

The price is about 20 s in every build, 90 MB of files, and memory ([JVM flags](jvm-flags.md)).

## What to record

| training | protocol thread, light | C2's CPU in an idle peer's first minute |
| --- | --- | --- |
| C1 only, so that a peer compiles cheaply at its start (`a4df4a9`) | 11.9 s | 1.1 s |
| **With C2, at a tenth of the usual thresholds** | 10.0 s | 1.7 s |

I guessed that the first would spare a lightly loaded peer the optimising compiler. It did not: C2 took 7.6 s against 7.4.
With no cache, C1 alone at a twentieth of the thresholds had a p99 of 7.6 ms against the default's 6.9.

## Traps

- The cache holds machine code for calling conventions unless told not to, and a build travels to other processors.
- JDK 25.0.3 uses the cache even after a jar has changed. Builds never change, so only a jar replaced by hand meets this.
- One training of about fifteen ended when the recording peer exited at its start, and the JVM's warnings pushed the cause
  out of the log. I suspect a port taken meanwhile. The pool now has loopback hosts of its own, and a failure only costs speed.

## The first command

A new pool's p99 over 300 commands is its fourth slowest, which was some peer's first. Making the sandbox when the peer
starts took that from 47 and 71 ms to 47 in one run, which shows little. Timing each command showed the rest: the first at each
owner waits 30 to 45 ms to be *accepted*, much of it while Jackson builds serialisers. Building those of the message
families at the start did not shrink that share, probably as the slow ones are nested or stored records. I dropped it.

With the host at its fastest, a new pool's p99 was 18.5 ms with the cache and the parallel collector, and 32.3 with neither, in one
run each. Both ran about 1,450 commands a second on the 8 cores, so cold code is not what limits that.

In six later new pools, the three slowest of 300 commands took 69 to 176, 48 to 84 and 26 to 71 ms to reach a worker, and the sixth slowest 13 to 22.
So most of the gap lies before the runner, and warming the runner alone cannot close it.

## Tasks that use their cores

The benchmarks' tasks sleep. With a busy loop on every core, light load's median wait went from 5 ms to between 19 and 39.

| side by side, median and p99 in ms | | |
| --- | --- | --- |
| The peer's threads ask Linux for 0.3 ms slices; as it comes | 19, 81 | 39, 161 |
| The same with no busy loops, two pairs | 6.5, 14.5; 4.7, 16.0 | 5.9, 16.5; 4.5, 10.7 |
| Loops at nice 19; at nice 0 | 13, 75 | 19, 71 |
| Loops in the idle class; at nice 10 | 9, 35 | 13, 73 |

None of these was adopted. Short slices cost about 6% more CPU when cores are free, and the idle class would let any other program
starve the tasks. [Busy cores](busy-cores.md) says why nice did nothing here, and what worked.
