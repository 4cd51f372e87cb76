# A lane was removed without force as it took a task (record-3)

**Found by.** A model tester of the record.

**How it showed.** In 17 of 30 tries, a submission and a removal that were sent within 40 ms both succeeded. The lane was paused, so the task was cancelled.

**Cause.** The removal counted the lane's tasks and then proposed the view. The shards went on accepting in between.

| Option | Outcome |
| --- | --- |
| Remove, count again, and undo | A removed lane never opens again, and its tasks are cancelled at once. |
| Mark the lane as closing in the view | It takes a second agreement, and a peer that dies leaves the mark for an operator. |
| Stop admissions for some seconds | A slow agreement outlasts any time. |
| Stop admissions until the next revision | Built. |

**Fix.** A second count names the revision to which the removal will apply. Each shard stores that, and serves no submission for the lane while the pool is at that revision. A removal applies to that revision or not at all. If none follows in 2 s, the shard's owner proposes an empty one. Gateways repeat a submission for 3.5 s, so its sender usually sees only a delay.

**Cost.** One more commit on the lane's shards for each removal. If a task arrives between the two counts, the lane's submissions wait for 2 s. It needs level 6.

**Test.** `LaneRemovalStoriesTest`.

The same tester noted that a task which goes with its paused lane said only "cancelled while waiting". Its reason now names the removal.
