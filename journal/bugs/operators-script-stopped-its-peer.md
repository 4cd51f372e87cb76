# An operator's script stopped the peers that ran it (peers-4 of 0.9.0)

**Found by** a model tester of faults that people have reported in other systems, on real peers.

**How it showed.** With `trap 'kill 0' EXIT` in `--notify-program`, one notice stopped three of five stable peers, as it moved on with its shard. In `--health-check` it stopped the worker. All exited with 0.

**Cause.** Both programs ran in the peer's own process group, and the peer took the signal for an order to stop.

**Fix.** `OperatorProgram` starts both in a session of their own, and kills the whole group at the time limit. That also ends a child whose parent has gone, which the list of descendants missed. The tools for images already had their own session.

**Test.** `HealthTest.aCheckLeadsAProcessGroupOfItsOwn` and `aCheckThatHangsFailsAndIsKilledWithItsChildren`.

**Cost.** These options now need `setsid` from util-linux.

**What is left.** By reading, a child of a health check that cannot die is still left behind once for each check. Asking whether its group is empty would count zombies, and so fail a sound peer for good in a container that reaps none.
