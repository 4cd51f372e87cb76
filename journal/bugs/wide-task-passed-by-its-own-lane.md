# A wide task never started behind its own lane's backlog (shares-2, shares-6, recheck-core-2)

**Found by** a model tester of fairness, on three real peers.

**How it showed.** A task of priority 10 needed half a peer's memory, four GPUs, a whole peer at full speed, or a few slots under a cap. Hundreds of one-slot tasks of priority 0 passed it, for as long as the lane had any.

**Cause.** Room and permits come free one task at a time, and went to the first line that fitted. Gathering was meant for a lane that is behind, and this lane had its due. Four more things stood in the way.

- `Placement` chose no peer that the lane's own tasks filled.
- The worker took any task of the same lane and slots for the awaited one, so a task of one GPU took what was kept for four.
- The worker kept memory that the awaited task could not take, as it may not squeeze its own lane. It kept no slots for a task that can be slowed.
- Nothing gathered permits.

**Fix.** `PassedLine` notes when a narrower task of no higher priority starts before a wide one. After 2 s the wide task gathers on one peer, whatever its deadline. Its width then counts as used under its limits, and its shard's lack of permits goes before every deadline. Two shards that gather under one cap give way to the lower number, or each could keep half for ever. Only the lane's longest wait gathers, and not while the lane is over 30% beyond its due. This replaces an older special case, which applied only to a lane that was behind.

**Wrong guess.** I first counted only the starts of the wide task's own shard. With a task as wide as the whole cap, one story of 19 still failed: that shard gave its permits away and started nothing, while the lane's other shards did the passing. Gossip now carries each lane part's latest start.

**A bug that the fix caused (recheck-core-2).** A model tester of these fixes gave a lane with a cap of 4 one task of 4 slots that needed a GPU, which another lane held. The lane kept its whole cap for that task, and ran nothing for as long. I had seen this cost and accepted it, which was wrong: kept permits bring a peer's room no nearer. Yet the task needs them to ask a peer at all. So it now tries for 5 s with its permits in hand, and then rests until it has idled only 5% of the cap. Each try is twice as long, so one outlasts whatever is in the way. A task as wide as its cap can thus wait some forty times as long as the tasks in its way run. A message that reserves a peer without a claim would avoid that, and was not built. `oneThatWaitsForAnotherLanesDeviceLeavesTheCapToTheRestAndStillStarts` shows it.

**Cost.** A lane idles up to one wide task's room while it gathers. Each lane part's report has two more fields.

**Tests.** `WideTaskStoriesTest` has eight kinds of need, each at a higher and at an equal priority. All sixteen failed before the fix.

**Shares.** Of the share seeds 7001 to 7200, 28 fail both before and after. One failure went and one came. Nine others grew, the most from 2.2 to 6.9 times its limit (seed 7071), and two shrank. Those were not traced. The scripts' wide tasks now start after 3.0 to 6.5 s, behind tasks of up to 5 s.
