# Starts on busy machines, one of them sick

**Problem.** Start waits had been tuned with sleeping tasks on one machine. With every core computing on separate machines, 0.3.0 had a median of 32 ms and a p99 of 62,
and one machine that was 30 ms late and lost a tenth of its packets took the p99 to 320 ms.

**Method.** `busy-machines.json`, cut to 150 s, on 80 virtual machines of 4 cores (Linux 7.3, ext4), and a quarter of it on 20. Their traffic is tunnelled on the same cores.
Every pool was new, and grows quicker for minutes, so only equal ages compare. Times are in ms. *Old* is 8d7bdfa. Neither 0.3.0 nor the first working commit was run again.

| 80 machines, in turn; median and p99 | old | new | old | new |
| --- | --- | --- | --- | --- |
| Trickle, 30 to 90 s | 26.9, 56 | 22.3, 73 | 26.1, 49 | 22.3, 53 |
| Trickle, 90 to 150 s | 24.6, 44 | 21.1, 49, one machine sick | 24.8, 47 | 20.7, 40 |
| Bursts of 64, 30 to 90 s | 38.9, 60 | 30.2, 58 | 36.4, 78 | 30.6, 49 |
| Bursts, 90 to 150 s | 34.5, 58 | 32.2, 49, one machine sick | 33.4, 61 | 26.2, 44 |

*New* is 8315e11 with the training of ea7d7d9, less a few of others' commits. The median fell by a sixth, and is two thirds of 0.3.0's. **The healthy p99 did not clearly move.** Old was not run with a sick machine.

## Where the time goes

A start is five hops, a sync and an exec: client, gateway, owner, replica and back, worker. It waits for the slower of two replicas. Time stamps on 20 machines, 20 to 60 s into the load:

| stage, median; the middle of four peers | slices only | longer training | and compiling after 4 calls |
| --- | --- | --- | --- |
| HTTP head to the protocol thread | 1.35 | 1.45 | 0.7 |
| Gateway | 0.5 | 0.5 | 0.3 |
| Admit and claim | 1.15 | 1.1 | 0.85 |
| Commit, of which a replica's write is 2.5 | 11 | 10 | 10.5 |
| Orders to fork | 2.7 | 2.0 | 1.6 |
| Fork to the command's first output | 3.2 | 2.9 | 3.4 |

So our own code is now about 3.5 ms of a start. Nearly every stage has a tail of one or two clock ticks of 4 ms.

**Compiling early** (df55e2a). At 80 peers each sees a request every 5 s, and would interpret that code for a quarter of an hour.

| compile after; five peers each | 200 calls | **16** | 4 |
| --- | --- | --- | --- |
| The four stages above that are ours, summed | 4.2 | 3.0 | 2.7 |
| CPU in the first 4 s | 3.5 s | 3.8 s | 5.6 s |
| Resident by then | 150 MiB | 154 | 160 |

**Relays** (492333f). With 65 to 128 peers, a peer that owned no shard talked through its home, which adds a hop at each end. It now dials every owner. Not measured alone.

## Tasks kept the kernel from the CPU

Nice ranks tasks only against the peer. The journal and block threads behind a sync are outside its cgroup, and waited for the next tick. Four busy loops on each of three machines; median and p99 on the middle one:

| the loops | round trip | append and sync | overwrite and sync |
| --- | --- | --- | --- |
| None | 2.5, 6.3 | 1.9, 3.2 | 0.8, 1.5 |
| Nice 19, as it was | 3.0, 8.7 | 5.4, 14.6 | 1.9, 8.4 |
| The idle class | 2.8, 8.4 | 7.2, 16.4 | 3.6, 7.8 |
| A cgroup of a tenth the weight | 2.0, 7.9 | 7.5, 14.5 | 4.0, 9.3 |
| A cgroup with `cpu.idle`, which any program can starve | 2.6, 7.4 | 4.1, 9.5 | 0.9, 4.5 |
| **Nice 19 and a slice of 4 ms** (4c57d7c) | 2.2, 6.2 | 3.4, 12.0 | 0.7, 5.6 |

I expected that to be most of the gap. **It was not**: on 20 machines median and p99 went from 23.7 and 42.5 to 23.1 and 40.5, in one run each, which is within the noise. It stays, as it is one call.

Three more guesses failed. We changed a running pool's threads every 5 s, for about 1,000 starts each: longer slices for the compilers, also with C2 at nice 19, and slices of 0.5 ms for our own threads. All medians were 20.4 to 20.8.
And the waits of 50 to 200 ms are not collections, which took at most 14 ms. Some were syncs on one machine whose host stalled it. The rest, one start in 200, lay between the orders and the fork, and did not come back when we timed that closely.

## A peer that finds itself slow

Owners bench a replica that is silent for 0.5 s, or whose disk is 50 ms behind. A late network is neither, and a worker that holds no replica has no owner to judge it.

| who judges | |
| --- | --- |
| Owners, by finer timing of acknowledgements | Only reasoned. In a large pool an owner has two partners, so it cannot tell which side is slow, or sickness from distance. |
| Neighbours, by votes | Only reasoned. It needs new petitions, and a sick peer sees all others as slow. |
| **The peer itself** (f511235) | Beats already give eight round trips a second. Each beat now carries its sender's lower quartile, and a peer compares its own with its neighbours' median. |

It took 2 s on real machines. The bench then moves its seats, owners push it no tasks, and a header moves its clients on. Without the last two, one peer in 80 would still be in more than a hundredth of all starts.
A hot owner is late too, and so would its successor be; so a peer whose protocol thread uses a quarter of a core stays, and at most four step aside. Those limits are reasoned, not measured.

**Wrong guess: that short round trips mean health.** One of five peers was held to 5% of a core. Benched, it had nothing to do and answered at once, so it came back after 10 and 20 s, and stalled starts for 3.1 and 1.8 s.
Now it must first get a fifth of a core while it spins for 40 ms (8315e11).

**That was not enough.** In two pools of three it went on getting a quarter of the tasks. We believe that its late results looked like a pool short of CPU, so loans were rationed and tasks waited for offers, its own among them.
Its offers are now declined while loans are rationed. Other changes to rationing came in between, and we did not separate them.
Four teams sent 10 commands a second each through the other four peers. Pools ran side by side; each figure is one pool's, from about 20 s after the fault, and leaves out tasks that ran on the starved peer:

| | median | p99 | longest |
| --- | --- | --- | --- |
| Old | 251, 237, 1,621 | 11,900, 10,700, 30,900 | 16,800, 16,500, 40,800 |
| With the trial of CPU | 15, 297, 197 | 24, 1,317, 1,338 | 47, 2,366, 4,170 |
| **And offers declined**; none ran there | 13, 16, 15, 15, 14, 48 | 22, 28, 25, 25, 25, 139 | 28, 42, 37, 31, 37, 192 |

The sixth pool was slow before the fault too, with a p99 of 62; we did not find why. In the first 20 s the longest waits were still 0.9 to 3.7 s.

## Not built

- **A log that is overwritten, not appended to.** The table above makes this the largest gain left: about 3 ms at the median and 6 at the p99, for each of three disks. [The write path](write-path.md) found none, on a file system with no journal.
  Padding RocksDB's log with zeros should fail its check of each log's size against the next one's record, and it recycles logs only after a flush. So it takes a redo log of our own, and a new data format.
- **Four disks, answering after three.** It would hide one tick-long sync in each commit, and the first seconds of a sickness. But recovery rests on every replica having every committed batch, so that any one is enough.
  It would have to hear two of the four and take the longer log, and `model/` would have to show that first.
- **Replicas that acknowledge to the worker too**, and **clients that call the owner.** Each saves one hop of about 1.5 ms. The first has the worker judge a commit; the second needs the shard table in every client.
- A disk that is slow by under 50 ms could be reported in beats in the same way. A link that loses packets but is quick does not move a quartile.

## How deciders keep their work small

These details held when the manual was shortened for 0.9.0.

**Past slow workers.** A worker times its launches and the lateness of its timers. While their sum is over 25 ms it tells its home, and launches `true` now and then to see if it has recovered. Owners gossip these delays, and also name for 20 s any worker that answers a notice late. In each of the ways above, a lane within its share tries the other workers first. On a worker, a few cells are built at a time, those of such lanes first, and only they get the spare cells.
