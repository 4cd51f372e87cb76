# A whole job of 0.6.0 stayed incomplete (levels-3)

**Found by.** A model tester of upgrades.

**How it showed.** Send five tasks of a job to 0.6.0 over HTTP, with no keys. Stop the peers at once, and upgrade them. All five succeed, but the job is `incomplete` and its follower waits. That happened in four runs of four.

**Cause.** 0.6.0 noted each request's tasks as expected, and struck them off at a later read. `LaneImport` makes a gap of the notes that are left. `GapChecks.check` can find only tasks with keys, so nothing fills it.

The import also dropped the number of identical tasks that a note stood for. By reading, one resend would have filled the gap of all of them.

**Fix.** The gap lists such a task once for each twin, under a key that is made of its digest. `FindTasks` takes the list from shard to shard, and each strikes off what the digest index of 0.6.0 has there. Asking all shards at once would need a sum at the home, which a repeated letter would spoil. No format changed, and a peer of 0.7.0 just finds no such key.

My first version looked again only on the gap's slowing schedule, so a job stayed open after its last twin had been resent. A resend now brings the next look forward.

**What stays.** A pool that 0.7.0 has imported has lost those numbers, so its jobs still need `allot job close`.

**Tests.** `OldJobStoriesTest.aJobWhoseKeylessTasksCameJustBeforeTheStopSucceeds` and `JobImportStoriesTest.aJobLacksEachOfItsRefusedTwins`. The disks of the second were written by the simulator of 0.6.0. The find's script holds.
