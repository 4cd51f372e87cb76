# A lane's lag leapt by seconds when its decider or its shard moved

**Found by** a model that mended [`main-job`'s swings](main-job-shares-swing.md), as one seed of its story still failed. It was seen only in simulation.

**How it showed.** Ten equal backlogs share eight peers, and one peer is paused for 2 s. Over the next 30 s, a lane was up to 7.5% off.

**Cause.** We printed each lane's lag, due and balances around the pause, and found three.

1. A peer that had lost its last shard ignored that view. Its deciders lived on, with gossip of only some lanes, and so with twice the due. When the peer got shards again a second later, they went on from there, and had earned for the time in which others decided.
2. While a decider is silent, nobody delegates, and the lane's tasks go on spending. The next decider found the lane 3 to 4 s ahead.
3. A shard stores delegations with its next write, so a new owner lacks the last ones.

The first two partly cancelled each other, which is why mending either alone made things worse.

**Fix.** A peer follows the view in which it loses its last shard, which ends its deciders. At a shard's first report since its owner or decider changed, the lag stays what the decider expected, or what the last one gossiped. That covers at most 5 s of what the shard serves, so that stale gossip can do little harm.

| Seeds 7 to 38 of the story | Over 5% off | Worst |
| --- | --- | --- |
| Before | 3 | 7.5% |
| Shards write once a second's due is unstored | 3 | 8.0% |
| The second cause mended | 4 | 9.7% |
| The second and third | 6 | 13.2% |
| The first | 12 | 6.8% |
| The first and second | 0 | 4.2% |
| **All three** | 0 | 2.6% |

On seeds 39 to 54 and 101 to 124, which chose nothing, the worst lane was 2.4% off.

**A wrong guess.** We had blamed only the third cause. Storing delegations sooner changed nothing in the shares, and was dropped.

**Test.** `StutteringPeersStoriesTest.aPeerThatIsSuspectedForAMomentMovesNoLanesShare`. Seed 7 was an expected failure, and seed 29 was 7.5% off. Shares after such a pause were not measured on real peers.

**Cost.** None was measured.
