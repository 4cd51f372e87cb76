# Shares swung when the stable peers came back (after 0.9.0)

**Found by** [the course of faults](../full-size-through-faults.md) on 4,000 real workers. After a power cut of all stable peers, one small team held 2.6 times its share, and ended ten minutes 9% over.

**Cause.** We counted each start beyond a team's share in the simulator, by the rule that allowed it. Three rules did most of it.

1. A decider on a new owner has no gossip, so it took its lane for new, and the first shard that reported for all of it. It started a whole sure share beside what the other shards ran.
2. Until it has heard enough, a lane is due what it runs. It may start up to a tenth beyond its due beside an overserved lane, which raised that due, again and again.
3. A new owner guesses what its runs have used, so lags leap to either bound as workers correct it. A lane that seemed 8 s behind then started sleeps up to 1.9 times its due.

**Fix.** On a new owner, a lane with old tasks keeps to its sure share of the shards that have reported, and starts nothing beside overserved lanes. A shard with a backlog waits for its decider. A lane with a task of over 30 s goes at most a tenth beyond its due, whatever its lag. The age of its oldest task is reported only from level 8.

These are sixty Zipf teams on 3,200 simulated slots, in the half minute after the return, one run each. A lead is in seconds of a team's share.

| Slots held, of the pool's; greatest lead | All back within 8 s | Within 20 s | Two peers restarted |
| --- | --- | --- | --- |
| Before | 1.25; 8 | 1.34; 11 | 1.07; 5 |
| Only the limit by shards, and no lag spent on tasks that seem brief | 1.30; 12 | 1.36; 15 | 1.13; 8 |
| All but the limit by shards | 1.25; 17 | 1.25; 11 | 1.09; 4 |
| **All** | 1.13; 3 | 1.11; 6 | 1.03; 2 |

An owner also counts as new until it has heard of every shard, for up to 30 s, where it was 3 s. That changed nothing in the simulator, whose shards open at once. The real ones took over 10 s. None of this was run on real peers.

**Test.** In `SmallTeamsStoriesTest.teamsKeepToTheirSharesWhenAllStablePeersComeBack`, a team that is due 30 slots held 74, and now 34.

**What is left.** Lags still leap. In one run the smallest team still held 1.9 times its share for a second or two, from free slots.
