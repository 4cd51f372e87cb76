# A backup was called whole without a stopped peer's output (the rest of vault-5)

**Found by.** A model tester of backups.

**How it showed.** A task failed once with 169 KB of output, in a pool with no file store. Its worker was down during the backup, which exited with 0 and passed `restore --check`. After the restore, `logs --attempt 1` had nothing.

**Cause.** All earlier attempts' output was `optional`. The pool could not tell a peer that is away from one that no longer has the output, so wanting it would have failed every backup of an old pool.

**Fix.** The output of an attempt that reported an exit code is `wanted`, and the pool [says what has been dropped](backups-went-stale-once-output-was-dropped.md). An attempt that was lost with its peer stays `optional`: in a pool of rented machines some always are, and their peers never return. What such an attempt had printed is now saved too if its peer is back, where a stream with no end used to be left out.

**Test.** `test_output_is_a_gap_while_its_peer_is_away_and_not_once_that_has_dropped_it`, and the tester's script.

**Cost.** A backup fails while a peer is away that alone has a failed attempt's output, even a short one, unless the last backup had it. A task lists only its last ten attempts, so any older one is `wanted`.
