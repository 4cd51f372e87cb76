# Links: BoringSSL, and handshakes on their own thread

**Problem.** The protocol's thread also reads and writes the sockets, so that a message crosses no other thread. Whatever
TLS costs is then paid out of a 10 ms budget for starting a task.

All figures are from a throwaway program with the real `TlsNetwork` on loopback, on a 32-core machine that other jobs kept
at a load of 10 to 70. They are the receiving loop's CPU time, which that load disturbs least.

## Which TLS

| with C1 only, as code is until C2 reaches it | JDK | BoringSSL |
| --- | --- | --- |
| Receiving and decoding 20 kB | 992 µs | 52 µs |
| A new link, from dial to first message, median wall time | 43 ms | 20 ms |
| The program's resident memory | 160 MiB | 113 MiB |

The JDK's fast AES-GCM is a C2 intrinsic, and a quiet peer may never get there. BoringSSL it is. The two were not compared
after a long warm-up under C2, where the gap should be far smaller.

## Where the handshake runs

The first guess was that BoringSSL's handshake is a few hundred microseconds and could stay on the loop, with only the
signing delegated (commit ca1684f). It was wrong by a factor of ten.

| loop CPU for one new link, 60 links in a fresh JVM | median | the first |
| --- | --- | --- |
| On the loop, signing delegated | 3.7 ms | 41 ms |
| On its own thread, socket handed over when secure | 2.2 ms | 24 ms |

The second is kept: a stranger or a peer with the wrong key now never reaches the loop. It gained less than hoped. What is
left is registering the socket, the greeting and the first message, in code that is still interpreted; it was not profiled.

## Decided by reasoning, not measured

- **Dials that cross.** Refusing the loser's connection would leave two peers apart when only one can dial the other. So both
  are accepted, both ends pick the same one to send on, and the other is read until it falls idle.
- **Half-open links.** `TCP_USER_TIMEOUT` needs no code, but is blind behind a proxy that acknowledges bytes, and a test would
  need network namespaces. A receiver with nothing to say sends four bytes after 2 s instead, and a sender that hears
  nothing for 6 s dials again. Both count ticks of their own loop, so a paused peer does not blame its links on waking.
- **One certificate for all peers.** A certificate for each peer, signed by a key that each peer holds, would prove nothing
  more. Pinning the pool's own takes names and clocks out of the handshake.

## Links and bulk work in detail

These details held when the manual was shortened for 0.9.0.

Shard owners talk to each other directly. In a pool of more than 128 peers, every other peer reaches them through one owner, its **home**, so that its connections do not grow with the pool. A worker-only peer's home is one of its two watchers, if either is an owner that is not relieved. An owner also connects to the workers with which it has steady traffic, 16 a second at most. All peers with seats keep links to each other, so that a new owner has none to open. If a link in use answers no ping for 3 s while the pool trusts both ends, its messages go through a third peer until it answers again.

One thread, `protocol`, runs the state machines and the connections. Other threads sync the disk, scan and compact the store, make TLS handshakes and serve HTTP. The streams of `allot exec` have a thread too, and a connection each to the worker's port for peers, so only their tickets pass through the protocol. So does each rank that `srun` starts on another machine. Those two peers need not trust each other's certificates, and instead prove that both have the member's ticket (`MemberDoor`). An exception on the protocol thread means a broken invariant. Inside a shard it quarantines that shard, in a request it fails the open requests, and anywhere else it ends the peer with status 70.

Peers talk TLS 1.3, and each side must prove that it has the pool key, or a worker's certificate. A connection opens when it is needed, and is replaced if nothing is heard for 6 s after sending. A link leads to the incarnation that its handshake names, whatever address that peer gives. Messages are dropped once 64 MiB wait for one peer, or 256 MiB for all, or if those that are arriving would fill a third of the heap, and the protocol sends again whatever matters.
