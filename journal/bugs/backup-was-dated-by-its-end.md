# A backup was dated by its end (steward-3 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** `allot resume` said that the lost span began after a submission and a cancel that the restored pool had forgotten.

**Cause.** A backup keeps the head that it reads last, and that call dated it. The shards' snapshots are older.

**Fix.** Both clients put the first head's date in the manifest, and give it to the call that begins a restore or a refill. Giving it to the last call of the backup would have failed at peers of 0.9.0, in the middle of a roll. Backups that 0.9.0 saved keep their late date, as they hold no other.

**Test.** `test_a_restore_has_earlier_attempts_and_names_its_date_and_a_wrong_key` in `test_backup_files.py`. It failed when the peer ignored the client's date.
