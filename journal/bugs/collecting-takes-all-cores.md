# Hashing a task's files took other lanes' cores (tenants-6)

**Found by.** A model tester of the guards between teams.

**How it showed.** Beside a one-slot task that collected 400 GiB, another lane's task got a third of a core, and failed at its time limit.

**Cause.** The peer hashed with 12 threads, which come before all tasks.

**Fix.** `Throttle` lets a task hash one piece for each slot, and move two. It counts bytes, so small files still go 12 at a time. The other task then had its 5 s of CPU in 6.1 s. In one run with a build on the same cores it still failed.

**Cost.** A one-slot task moves a large file with 2 connections, where it had 12.

**Test.** `PackingTest.aTaskWithOneSlotHasOnePieceHashedAtATime`.
