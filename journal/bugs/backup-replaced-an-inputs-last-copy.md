# A backup replaced the one with an input's last copy (vault-1)

**Found by.** A model tester of the fixes to backups and the file store.

**How it showed.** The store lost an input, and its task failed for that. `allot backup FILE` then failed too, but had replaced the older backup, which had the input.

**Cause.** Only a missing `required` object sent the backup to `.incomplete`, and a failed task's inputs are `wanted`.

**Fix.** No backup with a gap replaces another, unless `--skip-lost` was given. The older one may as well have the last copy of a dead peer's output, so the two kinds of gap are now one.

**Cost.** While a peer with the only copy of some output is away, the newest backup is the one that ends with `.incomplete`.

**Test.** `test_the_last_copy_of_a_failed_tasks_input_is_not_replaced`, which failed when the Java client replaced the file. The tester's script held with the Java client.
