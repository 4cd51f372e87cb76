# A restore by a client of 0.9.0 left the store shut (vault-6)

**Found by.** A model tester of the fixes to backups and the file store.

**How it showed.** `allot restore` of 0.9.0 put every object in an empty store and exited with 0. The store stayed away, and tasks with files waited.

**Cause.** [An earlier fix](restore-of-files-failed-waiting-tasks.md) keeps an empty store away until a last call, which that client does not know.

**Fix.** The call that finishes a restore ends the filling too, as it comes after the objects. New clients say `leaves_store`, since a restore without files may follow one that was interrupted. Peers of 0.9.0 do not read that call's body. A field in the first call for objects would have been more direct, but they would refuse it.

**Still open.** `restore --only-files` of 0.9.0 leaves an empty store shut, and its `--check` passes a backup with a gap.

**Test.** `test_a_restore_by_a_program_for_the_last_release_opens_the_store`. With the real client of 0.9.0, the tester's script then ran the restored task. It still reports the `--check`.
