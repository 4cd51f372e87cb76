# Workers kept a pool from starting again after a power cut

**Found by** a run of 0.9.0 with 4,000 workers, in which the last was in touch 99 s after the stable peers' restart.

**How it showed.** With 450 workers on four cores, the stable peers logged "No member answers" though all were running. They were admitted 28 s after they listened, and starts were still slow after 50 s.

**Cause.** A stable peer cannot check a worker's certificate until it is a member. It shook hands and hung up, and each worker dialled again within a second, on several links, and asked for a new certificate too. The stable peers' own handshakes waited behind all those on one thread.

**Fix.** A worker names itself in its first packet, and waits in `WorkersLine` until the peer is a member. All others go first. A worker renews only if it is refused. [Returning workers](../returning-workers.md) has the figures.

**Tests.** `WorkersLinksTest.aWorkerWaitsUntilThePeerIsAMemberWhileStablePeersPass` and `aWorkerDialsOnceForAPeersIdAndItsAddress`, and `JoinTokenTest.anOutageRenewsNoCertificate`.

**Cost.** A peer that is no member no longer logs the workers that call it. Workers of 0.9.0 do not name themselves, and are refused as before.
