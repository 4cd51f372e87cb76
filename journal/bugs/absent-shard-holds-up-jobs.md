# One absent shard holds up jobs and unsuspendable tasks (N56, open)

**Found by** models, in stories that split off one shard's replicas.

**How it shows.** A job whose record is on that shard takes no task. A lane's `--no-suspend` tasks can wait though none of them runs.

**Why no fix is safe.** A request must be entered at the job's home before a task is stored. The home may be alive on the other side, and would otherwise tell followers that the job has succeeded while an accepted task of it waits. Nobody else knows whether the name has a record, or whether that job is held.

Likewise, the shard may hold all the permits of the lane's sure share, and [its tasks may still run](cap-changed-in-a-split.md). That is only an argument.

**What we tried.** We stored tasks though their home gave no answer. All 40 jobs of a story then took a task that could not run. After the split had healed, the followers of 6 of them ran. We undid it. The first half of N102 is the same trade.

**Tests.** `JobHomeAwayStoriesTest` and `CapsInASplitStoriesTest.aTaskThatCannotBeSuspendedRunsThoughItsLanesFirstShardIsAway` are expected to fail.
