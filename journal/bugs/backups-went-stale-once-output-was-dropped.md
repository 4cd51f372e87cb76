# Every backup failed once a peer had dropped output (the rest of vault-2, caused by the mend of vault-1)

**Found by.** A model tester of backups, by reading. We then showed it: a worker printed 135 outputs of 9 MB, and so dropped its oldest eight.

**How it showed.** `allot backup FILE` exited with 1 and wrote `FILE.incomplete`, and would have until those results expired. `restore --check FILE` called the stale file whole. Each further backup replaced the `.incomplete` one, which might have a last copy too.

**Cause.** Output that no backup could ever get again counted as a gap, and any gap kept the main file from being replaced.

**Fix.** Two changes, of which the second removes `.incomplete`.

- The pool lists output as `dropped` if a member on its peer's disk has denied it. That member must be in a view from before the question and in one from after it, or its absence could pass for a denial. Dropped output is no gap, unless its result says that it is stored.
- Whatever the pool does not give is taken from the backup that is being replaced. The new file then has all that the old one had of what is still named, so it can always take its place. The Java client joins the two lists of keys on the disk, and opens the old file only if something is missing.

Only the first would have left the main file stale for a week after any worker had vanished with an output.

**Tests.** `test_a_backup_takes_what_the_pool_has_lost_from_the_one_that_it_replaces`, and `test_output_is_a_gap_while_its_peer_is_away_and_not_once_that_has_dropped_it`. The first replaces a test that demanded `.incomplete`.

**Cost.** A backup that could take a lost object from the last one exits with 0, so it no longer tells that the store has lost it. That was always so for a folder.

**Drained workers.** The pool forgot workers that had left, so one that was drained counted as away, and its output as a gap. That output now has a [second copy](../second-copies-of-output.md). For when that has been dropped too, the view remembers the latest 256 workers that left (level 8). `test_output_that_left_with_a_drained_worker_fails_no_backup` failed without that.
