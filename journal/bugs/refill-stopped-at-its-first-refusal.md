# A refill stopped at its first refusal

A model tester of the operator's tools left this as a lead.

**Cause.** A refill first makes all its shards wait for the backup. One that then opened from a disk of its own refused its pages, and both clients gave up there. The others had lost their disks and served nobody. The same command was now refused at once, as it named a shard that serves.

**Fix.** Both clients fill and finish the other shards, and then fail with each refusal.

**Tests.** `BackupFileTest.aRefillGoesOnPastAShardThatRefuses`, and its twin in `test_backup.py`. Both use scripted answers.
