# An upgrade on full disks stalled reads and cancels (levels-6)

**Found by.** A model tester of upgrades.

**How it showed.** Run 60,000 jobs of one task on three peers of 0.6.0, each on a tmpfs of 500 MB. Fill those, and upgrade. For minutes, the lane's jobs could be neither read nor cancelled. With 115,000 jobs, one peer was so busy that the others took it for silent. Reads worked 18 s after space was freed, and 120 jobs gave no trouble. In two later runs by another model, the cancel had failed on 0.6.0 already, so the upgrade may not be the only cause.

**Cause.** `LaneImport` writes each job's record without asking for room, and so spends the reserve that cancels need. Calls about jobs wait for the import. Both thread dumps of the busy peer were in `WriteBehind.within`, under `ShardBatch.scan`.

**Fix.** On a full disk, the import stops after each lane's first page. A read, hold or cancel that names a job imports that job and its reruns at once. Other calls are refused, with the advice to free space.

My first version went by the room that the view shows, and its story still imported everything. It now asks the owner's own store too.

**Cost.** Until there is room, such a lane's jobs cannot be listed, closed or rerun with their followers, and most are not found by id.

**Test.** `JobImportStoriesTest.onFullDisksOnlyTheJobsThatAreAskedForAreImportedBeyondAPage`.

The find's script failed again in its set-up, where 0.6.0 refuses the cancel of `before`. A copy leaves out that one call. In it, the job was cancelled 1 s after the upgraded peers were ready. Without the mend it took 61 s, which is within the script's 90 s, so that run did not show the bug in full. With this release from the start, the first cancel took 0.2 s, and the one after a restart 3 s. Each ran once, with 60,000 jobs.

The copy now runs 115,000 jobs. On 0.7.0 it then showed the bug in full: no cancel in 90 s, and 503 for a read.
