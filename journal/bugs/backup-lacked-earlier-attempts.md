# A backup lacked the earlier attempts of unfinished tasks (steward-8 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** A task was requeued, and a backup taken during its second attempt. After the restore, `allot logs --attempt 1` had nothing.

**Cause.** Only results named output. An unfinished task's row does not know its attempts, which are in its claim.

**Fix.** `PageObjects` reads the claims in the journal's rows too. An object's key has the time at which its task was accepted, which lies in another page, so the peer asks the pool for those tasks. Finished and unfinished tasks then name their attempts through one method.

**Test.** `test_a_restore_has_earlier_attempts_and_names_its_date_and_a_wrong_key` in `test_backup_files.py`. It failed with the fix undone.
