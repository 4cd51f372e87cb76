# Every backup of a restored pool failed (keeper-7)

**Found by** a model tester of the operator's tools, on real peers. Our mend of [dropped output](backups-went-stale-once-output-was-dropped.md) brought it in, and it was never released.

**How it showed.** After a restore on other machines, each backup exited with 1, for output that the restored backup had rightly gone without.

**Cause.** Output counted as dropped only if the pool knew its peer, as a member or as drained. A restored pool knows none of the old peers. Our tests missed it, as they restored no backup that had dropped output.

**Fix.** Output that the store lacks also counts as dropped if its task is from before its shard's restore, and its peer is unknown. Output that a result says is stored is still a gap.

**Test.** `test_output_is_a_gap_while_its_peer_is_away_and_not_once_that_has_dropped_it` now ends with a restore and a further backup.

**Cost.** If such an old task fails after the restore, on a worker that dies before that output is copied, no backup misses that output either.
