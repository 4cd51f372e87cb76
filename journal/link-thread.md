# A thread for the workers' links

**Problem.** Among 4,000 workers, sockets, TLS, decoding and `WellFormed` took about 40% of a stable peer's protocol thread, and about half of that was for workers. A turn that wrote to hundreds of workers held up every start behind it. Once a second, the thread also read TCP's counts from each of its sockets.

## The design

A stable peer's connections to workers move to one thread, `links`, when their handshakes end. The thread exists from the first such connection on, so a worker, and a pool of equal peers, has none. Links between stable peers stay on the loop, and a commit crosses no further thread. It all lies below `Network`, so the simulator does not see it, and `WorkersLinksTest` stands in.

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Who encodes? | The loop | `Orders` holds mutable lists, and both bounds on queues count encoded bytes. All encoding is 4 to 6% of the loop, and most of that is for stable peers. |
| How does work cross? | In batches, and each thread takes them once a turn (`Doorbell`) | Netty runs tasks for up to a second before it looks at its sockets again, so a stream of plain tasks would starve them. |
| What goes first? | A connection with an urgent message, and with it all that waits on that connection | A second queue for each connection would break its order. |
| When does an urgent message leave? | At once | See below. |
| What if the loop stalls? | The thread stops reading at 4 MiB, and TCP holds the workers back | Dropping would lose what the old design kept. |
| What if the thread stalls, or the process pauses? | Timers wait until the sockets have been read (`Inbound`) | The loop would blame workers whose answers lie unread. |
| How many threads? | One | It was 12 to 18% busy among 4,000 workers. |

A timer waits if the sockets have been unread for 250 ms, or for 10 ms if the timer is itself late, as after a pause. A single bound of 10 ms would wake the thread before most timers of a small pool. On a stable peer with 600 workers and two cores, timers waited up to 1.4 times a second in a surge, for 0.4 to 2 ms at the median and 6 ms at most. In the steady phase they did so once in several seconds, and while the workers joined a cold peer up to six times a second, for 12 ms at most.

## What it gains

**Alone,** a throwaway program gave one real `TlsNetwork` 500 workers on loopback, on four cores. The same build ran three times with the workers on the loop and on the thread, in turn.

| | On the loop | On the thread |
| --- | --- | --- |
| A round trip on a quiet peer, median, µs | 93, 123, 147 | 183, 193, 209 |
| Its p99 | 211 to 301 | 370 to 398 |
| An urgent round trip behind 499 other writes, median, ms | 5.1, 6.2, 8.1 | 1.4, 1.6, 1.7 |
| Its p99 | 8.6 to 23 | 2.2 to 2.3 |
| CPU for one write of such a burst, µs: the loop; the thread | 11 to 17 | 1.7 to 2.1; 10 to 12 |
| CPU for a lone message and its answer | 39 to 54 | 28 to 34; 69 to 82 |

So the hand-over adds 60 to 100 µs to a round trip. **A lone message costs twice the CPU,** as it wakes threads three times in place of once. Our guess that the loop would shed most of that cost was wrong: waking is most of what it pays.

**Urgent messages** first left at the end of their turn like all others. With three stable peers and 900 hollow workers on four cores, leaving at once made them earlier by 0.1 ms at the median of the steady phase and by 0.5 to 1 ms at its p90. In a surge it was 4 ms, and 17 to 21.

**In a pool,** `blackbox/fleet ./allot 1800 --lasts idle=4 surge=15 settling=0 steady=15` ran on 32 cores, at f4067ac73 and with its thread left out, three times each in turn. Every answer was right. The steady phase follows the surge at once, so the peers are young.

| Start wait in ms, by run | On the loop | On the thread |
| --- | --- | --- |
| Surge: median | 11.6, 10.1, 16.1 | 10.2, 10.1, 11.1 |
| Its p99 | 121, 72, 270 | 67, 80, 74 |
| The worst lane's p99 | 146, 144, 335 | 100, 102, 88 |
| Steady: median | 8.1, 8.4, 8.8 | 8.4, 7.7, 8.3 |
| Its p99 | 19, 31, 21 | 17, 16, 17 |
| The worst lane's p99 | 37, 71, 24 | 20, 17, 19 |
| A stable peer's CPU, mean, s | 65, 63, 65 | 67, 63, 66 |
| Seconds for which the host withheld CPUs | 3, 5, 28 | 12, 1, 4 |

So it shortens the tail, and leaves the median where it was. The third run on the loop had the worst host.

**On separate machines,** with nine stable peers and 4,000 hollow workers, the protocol thread went from 51% to 34% busy in the steady phase, beside 12% for the new thread. That build also had the new `Pacer`, and its pool started fewer tasks, so the two runs give no gain to this change alone.

## What is left

Among 10,000 workers at 6,400 starts a second, this thread was 20 to 26% busy. Messages still took about 27% of the protocol thread: encoding and queueing 9%, writing to stable peers 8%, decoding 4%, and reading 5%.

A real worker was profiled once, on crowded cores. With 32 sleeping commands it took 3.7% of a core, a quarter of that to see that hidden paths stay hidden. A start of `sleep 0.3` took 4.5 ms more, of which links were about a tenth. We changed nothing there.

## Not built

- **Writing an urgent message to a stable peer before its turn ends.** Turns took about 20 ms in a surge of 10,000 workers, so by our estimate a start would gain a tenth. Calls and their answers do not say yet whether they are urgent.

- **Holding check-ins back,** so that they share a waking of the loop. By the table it would save a stable peer of 4,000 workers about 2% of a core, and no start would gain.
- **Moving stable peers' links too.** They are still about a quarter of the loop's time. But a start passes four of them or more, and in a surge the new thread waited for a core as long as it ran.
