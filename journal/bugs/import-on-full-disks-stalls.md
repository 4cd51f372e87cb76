# An upgrade on full disks stalls reads and cancels (levels-6, open)

**Found by.** A model tester of upgrades.

**How it showed.** Run 60,000 jobs of one task on three peers of 0.6.0, each on a tmpfs of 500 MB. Fill those, and upgrade. For minutes, the lane's jobs could be neither read nor cancelled. With 115,000 jobs, one peer was so busy that the others took it for silent. Reads worked 18 s after space was freed, and 120 jobs gave no trouble. In two later runs by another model, the cancel had failed on 0.6.0 already, so the upgrade may not be the only cause.

**Cause.** `LaneImport` writes each job's record without asking for room, and so spends the reserve that cancels need. Calls about jobs wait for the import. Both thread dumps of the busy peer were in `WriteBehind.within`, under `ShardBatch.scan`.

**Fix.** None was tried.

**Test.** None. It needs a stored pool of 0.6.0 with tens of thousands of jobs, and the stall is one of real CPU time, which the simulator does not count.
