# A stop that was called off left a peer cordoned, or restarted it

Ids: N1 (fault seed 3857), and the cancel of N48 (seeds 1521 and 10777). The fault swarm found both.

**How it showed.** Tasks that fitted only one peer of three never started. Elsewhere, peers restarted after `allot stops cancel` had succeeded.

**Cause.** A peer that ends its tasks after `--task-wait` reports none, as its removal frees them. It also took no work ever again. So after a cancel it asked for a restart by itself, again and again. A pool of three that had lost a peer within a day never granted that.

**Fix.** When the stop is called off, or its grant is taken back, the worker reports those runs and works on. Runs that it had not yet signalled are left alone. The reports use kinds that level 5 has, so the fix needs no finished upgrade: `DECLINED`, which is free and uses up no retry, or `PEER_FAULT` for a task that runs at most once. That one ends as `lost`, as it would at the removal.

**Other options.** Exempting the owed restart from the rule of the last day passed the seed, but peers would still have exited after a confirmed cancel. Reporting every such run at once is simpler, but a shard that is down would then hold up `allot stop --all --task-wait` for good.

**A surprise.** In the first run of the story one task waited for 40 s beside its idle peer, as a task that runs again shuns its last peer. An interrupted one no longer does.

**Cost.** If the shard's owner still runs the earlier release, an at-most-once task ends as `failed` and not as `lost`.

**Tests.** In `StopRequestStoriesTest`, `peersThatHaveEndedTheirTasksWorkAgainWhenTheStopIsCalledOff` and `tasksThatWereAboutToBeEndedRunOnWhenTheStopIsCalledOff`.
