# Every backup of a restored pool failed (keeper-7, copies-10 and the later rolls-2)

**Found by** a model tester of the operator's tools, on real peers. Our mend of [dropped output](backups-went-stale-once-output-was-dropped.md) brought it in, and it was never released.

**How it showed.** After a restore on other machines, each backup exited with 1, for output that the restored backup had rightly gone without.

**Cause.** Output counted as dropped only if the pool knew its peer, as a member or as drained. A restored pool knows none of the old peers. Our tests missed it, as they restored no backup that had dropped output.

**Fix.** Output that the store lacks also counts as dropped if its attempt began before the pool was founded on a backup. The configuration keeps that date. Output that a result says is stored is still a gap.

**Test.** `test_output_is_a_gap_while_its_peer_is_away_and_not_once_that_has_dropped_it` now ends with a restore and a further backup.

**What failed (copies-10).** The first mend went by the task's age, and by its peer being unknown. We had noted the risk, and thought it rare. A model tester of output then showed a backup that succeeded in silence without what an old task had printed after the restore, on a worker that was only down. `test_what_an_old_task_prints_after_a_restore_is_missed_while_its_peer_is_down` keeps that. A tester of the operator's tools found the same (rolls-2), and its script held in two runs after the mend, the second with the holder on an empty disk.

**Cost.** It compares dates, so a worker whose clock is behind by more than the time since the restore can still have such output skipped. A pool that 0.9.0 restored has no such date, so its backups can fail aloud until those results expire.
