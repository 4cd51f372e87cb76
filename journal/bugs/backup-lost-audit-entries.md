# A backup lost audit entries (backup-2)

**Found by.** A model tester of backups.

**How it showed.** Tokens that were made during a backup worked in the restored pool, and its audit log lacked them.

**Cause.** Entries move from the configuration to shard 0. A backup read shard 0 first and the configuration last, so one that came and moved in between was in neither.

| Option | Outcome |
| --- | --- |
| Read shard 0 after the head | Not built. It could then have tasks of a lane that the head lacks. |
| Move no entries during a backup | Not built. The pool does not know when a backup has ended. |
| Read shard 0 between two heads of one revision | Not built. A pool that makes tokens all the time could never be saved. |
| Read it between two heads from which nothing has left | Built. It repeats only once for every 32 entries. |

**Fix.** The head has an `audit_mark`, which names its oldest entry. Both clients save shard 0 last, and again if the mark has changed. A peer of 0.7.0 gives no mark, and then only the order helps.

**Test.** `DisturbedBackupTest.test_audit_entries_that_move_meanwhile_are_saved`, in the Python client. The Java client's side is shown only by the tester's script.
