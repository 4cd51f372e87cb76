# Idle connections ended a peer that had few descriptors (disks-3, K44)

**Found by.** A model tester of storage.

**How it showed.** A peer with a limit of 4,096 open files got 4,200 idle connections, with no token, and exited with status 70.

**Cause.** The bound of 10,000 connections ignored the limit. The failed `accept` then reached Netty's logger, which could not open the JDK's time zones,
and that `Error` ended the peer. Sockets on the peers' port that never finished a handshake had no bound at all.

**Fix.** Clients get at most half of the limit, and unfinished handshakes an eighth. Beyond that the stalest is closed. A failed `accept` is tried again a
second later, and is not logged.

**Test.** `AccountsTest` and `CallersTest` show the bounds. Only the tester's script runs a whole peer under a low limit.
